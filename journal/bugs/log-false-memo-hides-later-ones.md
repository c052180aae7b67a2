# A false memo hid the last time or id from every later recovery

**How it showed.** In the simulation, a thief with a poster's file left a memo of the time, or of ids, for a transaction that would never be. Later an id was called `expired` in a gap, and that reached [no memo of its own](log-expired-in-a-gap-then-applied.md). Slow clocks then had it applied.

**Cause.** To [guess](log-slow-clocks-end-a-gap-too-soon.md) which ids had just expired, `recover` believed only the memo with the highest sequence number.

**Fix.** A memo gives way only to one that tells of a later transaction and was also posted after it. `recover` doubts what it would for each that is left.
A thief whose memo is the last of its kind still hides the true ones, since it looks just like the last true one of a venue that went on. To doubt by every memo would refuse a gap's payments under new ids for as long as any jump of the clocks had once led.

**Test.** In [the simulation](../../crates/testing/sim-cluster/src/run/gaps/clocks.rs): `a_false_memo_of_the_time_does_not_hide_the_true_ones_that_follow_it` and `a_false_memo_of_ids_does_not_hide_which_was_used_last_after_it`. The `known_issue_` test after each shows what is left.

**Cost.** If a poster that lagged had the last word, the 15 minutes before the time that it told are doubted too. Only slow clocks come to those, or right ones if that time was a false future.
