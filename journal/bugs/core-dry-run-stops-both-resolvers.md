# One dry run stopped both resolvers

**Found by** an independent test of the core's execution, by a model.

**How it showed.** While the clerks paid an event, a broker tried 20,000 transfers in descending order of account. No payment was confirmed for 19 s, or 33 s on three cores.

**Cause.** Each transfer joined two paid ranges, and each search for the next range passed again over all that the dry run had removed. Only rules were held to the limit of 20 ms.
The gateway got no answer, and asked the other resolver.

**Fix.** [Removed keys are kept as gaps](../searching-past-removed-keys.md), and all of a dry run's work is counted. The same dry run is now answered, and payments go on.
An earlier cache of searches had been tested only with searches from one key, and is gone.

**Tests.** [growth.rs](../../crates/roles/resolver/src/overlay/growth.rs), which failed before the fix, and those of long dry runs in [the dry run's tests](../../crates/roles/resolver/src/dry_run/tests.rs).

**Cost.** A dry run of thousands of `pay_holders` may get `too_large`. The first limits were tighter, and [refused honest dry runs](core-dry-run-within-its-limits-is-refused.md).
