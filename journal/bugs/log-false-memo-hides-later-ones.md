# A false memo hid the last time or id from every later recovery

**How it showed.** In the simulation, a thief with a poster's file left a memo of the time, or of ids, for a transaction that would never be. Later an id was called `expired` in a gap, and that reached [no memo of its own](log-expired-in-a-gap-then-applied.md). Slow clocks then had it applied.

**Cause.** To [guess](log-slow-clocks-end-a-gap-too-soon.md) which ids had just expired, `recover` believed only the memo with the highest sequence number.

**Fix.** Every memo of a time that is later than the log's own now adds its doubt, and none takes any away.

So does every memo of a gap's ids, with one exception. To doubt by a memo from a false future would refuse the gap's payments under new ids until then. So one gives way if its ids lie ahead of the clock where `recover` runs, and another tells of a later transaction and was also posted after it.
A thief can use that only if that clock is slow, as well as the sequencers'. Ledger and clocks are then just those of an honest venue whose gap began in a jump that was taken back. That one must take a payment like the gap's under a fresh id, so this one does. To tell them apart takes [memos that no poster can forge](log-thief-publishes-without-memos.md).
A thief can also leave these memos out, as that page tells.

**Test.** In [the simulation](../../crates/testing/sim-cluster/src/run/gaps/clocks.rs): `a_false_memo_of_the_time_does_not_hide_the_true_ones_that_follow_it` and the three after it. The `known_issue_` test after those shows what is left.

**Cost.** The 15 minutes before each of those times are doubted for good, and not only before the last. Only slow clocks come to those, or right ones if that time was a false future. A clock where `recover` runs that has reached a gap's false future makes that count, so payments like the gap's are refused under new ids until then. That is the thief's case with the right and the wrong clocks exchanged, and `known_issue_a_recovery_by_a_clock_that_is_still_in_the_false_future_…` shows it.
`recover` keeps 8 bytes for each memo of the time. The registry's format has changed.
