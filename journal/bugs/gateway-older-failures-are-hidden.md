# The venue's older failed transactions are hidden from brokers

**Found by** a model, as the price of [another fix](../accounts-opened-later.md).

**How it shows.** In a venue from 0.4, a transfer of the venue's that got `unknown_account` before `activate 2` is not shown to the broker of its open account.

**Cause.** Such an entry does not record which accounts were open, and the state does not say when one was opened.

**Tried.** The gateway asked an archive for the accounts as they were at that entry, and completed the entry with the answer. A single entry was then shown. But a page of the log among 4,000 such entries took 2.7 s for one entry, and got `unavailable` for all. So one failed request would have blocked the log for every broker, which is worse.

One question for a whole stretch would be quicker only if its accounts lie together, and no archive of 0.4 can answer it during an upgrade. A fix should complete these entries once, in the store, as a recovery does.

**Fix.** A recovery with `--folders current` [now does that](../an-upgrade-is-one-stop.md#04s-hidden-failures), in a history of up to 50 million transactions.

**Test.** `the_migration_completes_the_failures_of_0_4`.

**Why the rest is a limit.** A second reader checked the argument. Only executing the history from its start tells which accounts were open, and to show such an entry without knowing would leak it to a broker who opened the account later.
The entries moved nothing, the venue's key shows them, and [the rule for them](../../docs/brokers/feed.md#what-a-broker-sees) is stated. Beyond 50 million transactions the venue would be down for hours to complete them.
