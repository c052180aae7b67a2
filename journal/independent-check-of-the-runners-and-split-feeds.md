# An independent check of the runners and the split feeds

A model that wrote none of the changes since `aacc7161` ran them on real processes, under load and faults. It found no loss, fork, leak or wrong answer.
All runs used the profile `dev`, on one machine that others were using. Builds: A is `53de8d3b`, B is `5bc3f3c8`, and C is `89c11656`, which changes only when a sparse feed asks the index.

## Archives that stayed unhealthy

At `1a2ecd4f` three scenarios found an archive unhealthy for two minutes, four times in all. The check did not record the node's reason, and now does. So the cause is inferred.

Each time that archive had just been restarted, and where we read the record, `backed_up`, `anchored` and `stored` kept moving. A restarted archive [compresses its open segment again](../crates/roles/poster/README.md), and is unhealthy until it has drawn level.
That takes 7 µs a transaction, in code that has not changed. To draw level in two minutes it needed a tenth of a core, at a load average of about 200.

| where | to draw level | |
|---|---|---|
| the same build and seed, 4 busy cores | 5 to 32 s | The thread waited for a core 3 to 6 times as long as it ran. The scenario passed. |
| build B, 32 cores, of which background work has 8 | 1 to 3 s | The log was shorter: up to 460,000 transactions. |

We first suspected the new record of a close, and then a full disk. Neither fitted the logs.

Nearly all the late answers in that run, and those of our own `leases` on A, came in bouts that began within half a minute of the start of a benchmark that had priority on every core.

## What was run

| what | build | result |
|---|---|---|
| `leases`, seed 101, 12 rounds | A | **Late answers,** as above. Every other claim held. |
| `recoveries`, seed 202 | A | kept |
| `crosscheck`, `leases` and `chaos`, seed 303, on 32 cores | B | kept |
| `leases`, `chaos` and `recoveries`, seed 404, with CI's rounds, on 32 cores | B | kept |
| `leases`, seed 505, 21 rounds, beside a run of CI | B | **15 late answers,** in 9 s at a load average of 265, while the sparse feed below shared its 4 cores. Every other claim held. |
| Strikes on resolvers that work on leases, which is now `strikes_on_leases` | A, B | kept, through 1,033 logged strikes and two recoveries |
| Feeds, closes and statements, against a model: see below | A, B | 959,000 entries, 100 closes, and on B 16,898 lines agreed |
| A sparse feed, across gaps of 200,000 and an account that comes and goes | C | each entry once, and no other |
| `submit` of 1,200,000 lines, through 40 kills, pauses and stops of gateways and leaders | B | each line once, and in order |
| Three hosts under `machine`, with SIGHUP, kills and files cut short. Reads of log files failed with `EIO` for 3 s, also on all replicas at once. | A | All 119,739 acknowledged were in the log, and 211 files were made again. |
| Then the sequencers and archives lost their disks, 0.3 s after a close | A | After `recover`, every day had its fails, and each earlier report was the same. |

**The model of the feeds.** Eight brokers and the venue trade through authorities, in groups and in new funds, and often fail. Accounts, among them an issuer's, move between brokers about 15 times a second.
From the venue's whole log, the model works out who may see each entry and each leg. Nine feeds are held to that, and to each broker's `/v1/log`. They stream, poll, reconnect and join late, and none is the venue's, for which an archive would leave nothing out.
Meanwhile one, two or all archives are killed, one is emptied or paused, the store goes away, and other nodes die. Three of four runs had small limits for pruning. Each close's record is compared with the live list of that moment, and with what each broker is given.
These scenes were throwaway scripts, and no scenario of the black box plays this one.

**Not run:** blocks that an earlier release wrote, and a thief's certificate, whose change we only read.

## Tests that were changed

| change | verdict |
|---|---|
| `def4f981`, `ee1f74ed`, `53de8d3b` | As strict. Each waits for, or brings about, what it had assumed. A ledger syncs `filled` before it acts on it, so the empty file hid no fault. |
| `f07da5e1`, `45b8e0c0` | The assertions are the same. Those tests no longer meet workers that are late for several turns. |
| `edc96557` | As strict. The balances that it compared are now compared in a test of their own. |
| `242ce964` | Stricter. The row `1,17,` was accepted and is now refused, on purpose. |
| `bad_sectors.rs` | Stricter: nine cases for one, and a restart after each. |
| `17f4c580` | The new test allows no election, but is simulated and counts no acknowledged requests. So we ran the deleted script on A: 2 terms, and 33 of 33 payments. |
| `3a80ccdc`, the engine's swarm | Narrower in one way: 700 transactions wait, where 6,000 did. It gains a floor on plans that are followed and on those that are not. |
| The resolver's `pipeline/tests.rs` | It waits up to 60 s for the end, where it gave a fixed number of turns. The blocks are compared as before. |
| `e8e21b0b`, a sparse feed | **Weaker.** Its gap grew from 63,000 transactions to 303,000, since a feed's page now covers up to 190,000. So it no longer shows that a shorter gap is skipped. The entries are checked as before. |
