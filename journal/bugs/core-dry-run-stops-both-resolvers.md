# One dry run stopped both resolvers

**Found by** an independent test of the core's execution, by a model.

**How it showed.** While the clerks paid an event, a broker tried 20,000 transfers in descending order of account. No payment was confirmed for 19 s, or 33 s on three cores.

**Cause.** Each transfer joined two paid ranges, and each search for the next range passed again over all that the dry run had removed. Only rules were held to the limit of 20 ms.
The gateway got no answer, and asked the other resolver.

**Fix.** [Removed keys are kept as gaps](../searching-past-removed-keys.md), and all of a dry run's work is counted. The same dry run now gets `too_large`, and the longest wait for a payment was 0.4 s.
An earlier cache of searches had been tested only with searches from one key, and is gone.

**Tests.** [growth.rs](../../crates/roles/resolver/src/overlay/growth.rs), and the last three in [the dry run's tests](../../crates/roles/resolver/src/dry_run/tests.rs). All failed before the fix.

**Cost.** A dry run of thousands of transfers during an event, or of hundreds of `pay_holders`, may get `too_large` where it used to take over 20 ms.
