# A dry run within its limits was refused

**Found by** an independent test of [an earlier fix](core-dry-run-stops-both-resolvers.md), by a model. No release had it.

**How it showed.** Three kinds of dry run got `too_large`, and had been answered before.

- 7,900 trades and 8 dear calls, 7 times in 8, but only while six other brokers tried dear calls.
- 7,900 trades and then 100 calls, though it was answered with the calls first.
- 49 `issue`s of 1,000 accounts during an event. Its first `fits` were refused again in about half of the tries.

**Cause.** Passes that were thrown away had a limit of their own, which no document gave. A busy sideline ends a pass at each dear call, and each pass repeats whatever precedes the calls.
A test even asserted the first case. And `fits` was wherever the clock had passed 20 ms.

**Fix.** That limit is deleted. Other work is [bounded by its count alone](../searching-past-removed-keys.md#a-dry-runs-limit), without the rules' reads.
The clock can still let rules go on past their cost, but `fits` leaves out what only the clock allowed.

Reading the code showed one more way: a transaction that went on calling after its pass had ended made later passes seem to get no further. Those calls are no longer counted.

**Tests.** In [the dry run's tests](../../crates/roles/resolver/src/dry_run/tests.rs): `passes_that_wait_for_anothers_call_do_not_count_against_a_dry_run`,
`calls_after_many_payments_are_answered_however_many_passes_they_take`, `much_work_without_rules_cuts_a_dry_run_short_at_one_place_whatever_the_clock_says`
and `the_calls_that_fit_on_a_quick_machine_fit_on_a_slow_one`.

**Cost.** The largest pass holds the thread for about 0.15 s, and not 20 ms. For quick rules `fits` is lower than what would often be answered.

**The planted bugs.** The earlier fix had also rewritten `miss-a-new-paid-range` and `keep-a-leased-authority` to leave out an insertion, which hid a key that was removed and put back as well.
Each now changes the search instead, so that it misses only keys that the state lacks.
The swarm catches both. With the first, a panic on a worker thread sometimes aborts the test before it is named as failed: 3 of 60 runs of level 2. The search then says UNDECIDED.
