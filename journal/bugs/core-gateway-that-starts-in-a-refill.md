# A gateway that started during a refill refused every payment

**Found by** an independent test of [spooling](../spooling-during-a-refill.md), by a model. Writing its test found the other two causes.

**How it showed.** All archives were emptied, and the gateway restarted with them. It was ready, but 50 of 50 payments got `overloaded`. That took a venue with more than `archive.unrooted_max` transactions in all.

**Causes.**

1. An emptied archive knows of no root, so its limit was 0 + `unrooted_max`. An older gateway remembered a greater one, and a new one did not.
2. An emptied archive also says that it lacks the base ledger's newest header. A gateway that was yet to start passed that on to the sequencers as a failed check, so they forgot the verdict by which it would have started. Only a poster that had kept running hid this.
3. The opposite mistake: an emptied archive called the backlog 0, so the budget did not hold during a refill.

**Fix.** An archive [goes by what the base ledger claims](../../crates/roles/archive/src/archive/bounds.rs) too.

1. An anchored header has its root, so the limit counts from there. To count from the start of the spool would have granted `unrooted_max` anew at each restart. The end of the backup may be far beyond the last root, and is unknown while the store is away.
2. A gateway that waits to start reports a failed check only for a fork, or a log that is short of the ledger.
3. An archive that lacks the history calls the backlog unknown, so a full one stays full. It gives an estimate: the count of unpublished transactions, times the mean size of those in its spool.

**Test.** [refills.rs](../../crates/testing/sim-cluster/src/run/tests/refills.rs) restarts the gateways twice in a refill, and checks that trading goes on up to each bound and stops there.

**Cost.** Anchoring lags by 14 to 26 s, so a new gateway has that much less room than an old one. With no poster it waits 5 s before it serves. The estimate leaves out annexes, and is off as far as earlier transactions had other sizes.
