# A quick rule's traps throttled an honest broker

**Found by** an independent test of [an earlier fix](exec-slow-calls-in-small-requests-are-never-struck.md), by a model. Four trapping transfers a second got their broker throttled for 100 s on an idle venue.

**Cause.** A call that traps is interpreted again, to find why. That fix counted this time as a slow call of the broker's, of which 1% of the time is tolerated.

**Fix.** A call that is slow only for that reason fills [another bucket](../../crates/roles/resolver/src/strikes/debts.rs), which tolerates half of the time, and 2 s besides. Executors now report that part of each time too.
We did not just leave it out, as a broker could then hold up the log for ever with one trap after another.

**Test.** `a_quick_rules_traps_throttle_a_broker_only_if_they_take_most_of_the_time`, in the same file.

**Cost.** A broker's traps may take half of the log's time. An executor's `CallTime` has one more field, which a resolver of 0.5.0 skips. All that an executor of 0.5.0 reports goes into the new bucket.
