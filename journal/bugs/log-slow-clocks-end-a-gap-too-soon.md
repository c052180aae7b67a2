# A venue that came back from a gap with very slow clocks could apply an id twice

**How it showed.** A venue was recovered from the base ledger, and started with clocks that were hours behind. A resend from the gap got `malformed`. Once the clocks were corrected it was applied again, or called `expired`.

**Cause.** The gap ended at the new log's first time, with 15 minutes to spare, and its ids lay beyond that.

**Fix.** A request that begins with one of the gap's transactions is never called `expired` or `malformed`, and its id stays in doubt if it came too early. Neither rests on a clock.
The ids that the log's time leaps over soon after a gap are [in doubt too](../../docs/recovery.md#ids-after-a-gap), since the leap may be the correction.

What is left needs clocks that stay slow until they show the id's own time. The base ledger holds no times and no ids, so a first resend at that moment meets just what a new request for the same payment would.
Only to refuse the gap's payments for ever would stop it. For the same reason, an id that is made in the first 10 s after a gap cannot be told from one that a fast clock made in it.

**Test.** In [the registry's tests](../../crates/core/sequencing/tests/ids.rs): `an_id_from_a_gap_stays_in_doubt_when_slow_clocks_are_soon_put_right`, the three after it, and three `known_issue_…` for what is left.
In [the simulation](../../crates/testing/sim-cluster/src/run/gaps.rs): `a_repeat_from_a_gap_is_in_doubt_though_no_time_survived_and_the_new_clocks_are_hours_behind`.

**Cost.** After such a gap, a request like one of its own gets `unavailable` for ever where it would get `expired`, or `malformed` for an id that is ahead. So does a lookup of an unapplied id from the next four quiet stretches. The registry's format has changed.
