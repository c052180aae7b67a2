# The release loses power

## The question

The black box's `wide`, with 64 executors at 40,000 to 80,000 a second, [got no verdict](independent-check-of-the-release.md#the-runs) on 32 shared cores. Its `national` had honest brokers refused there, and one machine cannot say whether starvation was the cause.
Only separate machines lose their power and their links one by one, each with its own kernel, and without closing their connections.

So we ask: with 64 executors on machines that are not starved, does 0.5 keep its promises through kills, pauses, partitions and losses of power, of one machine, of a majority and of all? We ask it of the check's own load, of `national` and of `depository`.

## The answer

**Nothing was lost or wrong, and the black box found every claim kept.** Under `depository`, [45 transactions were refused](#depository) that should not have been. A model that wrote none of the engine made each run once, on a release build of `b0306b9b`. [The record](../benchmarks/results/independent-check/b0306b9b-machines.txt) has the commands, the faults and every claim.

| load | accounts | offered a second | faults | transactions in the log | verdict |
|---|--:|---|--:|--:|---|
| the check's own | 200,000 | 40,000, with bursts and surges | 28 | 20,149,500, or 67,165 a second | all kept |
| `national` | 1,000,000 | 20,000 | 17 | 6,532,047 | all kept |
| `depository` | 1,000,000 | 20,000 | 17 | 5,372,130 | passed [a narrower check](#depository) |

No node ended by itself or logged an error. The sequencers changed their leader a few times with no fault in force. The longest time without any acknowledgement was 4.5 s in the first run and 5.8 s in the second, although every node was once without power for 3 s.

With one fault at a time, `national` had all 464,425 requests acknowledged, and none of their copies refused as `overloaded`. Three copies were, amid the larger faults. That supports starvation as the cause of the refusals on one machine.

## The machines and the faults

There were 24 shared virtual machines, 2 ms apart, with 97 cores. We held them for 51 core-hours. TLS was on, and the settings were the defaults, with `cross_check` and slots of 12 s.

| | machines | cores each |
|---|--:|--:|
| eight executors | 8 | 4 |
| a sequencer | 5 | 2 |
| a resolver, a poster and a clerk | 2 | 6 |
| a gateway | 3 | 4 |
| an archive and a ledger | 3 | 4 |
| the referee | 1 | 3 |
| the check, which was also the store | 2 | 8 |

In four samples the median machine was 38 to 57% busy. In one, soon after all executors had restarted with 2,000 modules to compile, at least five of their machines were full.

Each run had 200 to 240 s of faults. They first struck one machine at a time, mostly drawn at random. Ten larger ones followed in a fixed order: among them, a majority of the sequencers lost power, was paused, went mute and was killed, and the venue was split in two while clients reached both sides.
The last took the power from every node under load. A loss of power dropped unsynced writes, and closed no connection.

## Depository

`remote` cannot judge this workload, since it takes the clerks' transactions for ones that nobody sent, and its model has no root for level 2's rows. So `keelhaul bench --check` offered the load. Its 4,458,060 answers and the root matched the engine's own serial execution, and no outcome was left unknown.
We then gave the exported log to the black box's model. All 5,372,130 results, 12,872,324 legs, 3,962,890 balances and 5,819 reserved amounts were the model's.

That does not show that refused requests stayed out of the log, that reads were right, or that the clerks did all that was due.

`bench` counts a refusal and does not send it again. Nearly all of the 343,728 refused transactions came around the loss of a majority or of both resolvers, and 27 while the venue was split.
**But 45 were refused with only one fault,** a second after a gateway came back from being cut off for 3 s. That is against [promise 21](../tests/black-box/promises.md#answers-ids-and-streams). The totals suggest that they got `overloaded`. No gateway logged a cause, and we did not trace it.
**After the last loss of power, about 53,000 were refused as `overloaded`,** probably because all that the clients had held arrived at once. Those due from five seconds after the restart were on time again.

Three figures looked like faults, so we ran the same load five more times on that venue, with no fault.

- **36% of the queries and 44% of the statements were refused.** We first suspected a client that had not recovered, but a third were refused with no fault too. Without the queries, no statement was. In a probe of the eight largest brokers, only the first two had reads fail, 3 of their 30, with `unavailable`.
  This small book has only ten wide accounts, of 46,000 to 141,000 balances, and `bench` reads up to 100,000 at a time. We think that their brokers exhaust [their own budgets](../docs/reference/gateway-budgets.md#each-broker). `bench` keeps neither the code nor the broker of a refused read, so that is not proved.
- **Four of those five runs had a p99 of 1.2 to 2.3 s.** In the one that we looked at by the second, the long waits were all in the first two. With `--start-at` ten seconds ahead, the p99 was 77 ms. We did not find out whether the load or the venue is slow to begin.
- **Nothing was `published` after nine minutes.** The first batch held 338,001 transactions of the set-up, and the ledger had taken 9.7 MB by then, which is nearly all that it can.

## Is 0.5 slower on separate machines?

[The full book's machines](the-full-book-on-separate-machines.md#the-highest-rates) gave `market` a median of 17 ms at 80,000 a second, where 0.3 once had 8. So 0.4 and `b0306b9b` took turns here, each time on a new venue with `cross_check` off, for 15 s under 0.4's `bench`. Nothing was refused.

| round | 0.4: median, ms | p99 | 0.5: median | p99 |
|---|--:|--:|--:|--:|
| 1 | 13.5 | 23.2 | 11.5 | 18.8 |
| 2 | 12.7 | 22.0 | 15.9 | 29.7 |
| 3 | 20.5 | 43.3 | 19.6 | 39.4 |

**These runs show no difference between the versions.** Each version's median moved by 8 ms within four minutes, so the machines' noise is as large as the gap that we set out to explain, and would hide one of a few milliseconds. We did not run 0.3.

## What this does not show

- **A large book.** The model took 22 s for the set-up of 1,000,000 accounts, with 353,334 assets and all 2,000 modules. We stopped it after 100 s on that of 3,000,000. It then executes about 18,000 transactions a second, which set the rate.
- **Emptied, old or damaged disks, and rewrites of the ledger,** which `wide` also plays. The store never lost power.
- **That nothing is acknowledged without a majority.** `remote` is not told when the faults are, so it holds the answers only to the last log.
- **An audit of the traffic from the ledger alone.** The ledger had published 1,560,499 transactions of the first run, and only part of `national`'s set-up. Every anchored root of both was compared with the model's.

The black box's recipe for separate machines no longer worked, because `init` now needs the store before the check can serve it. [Its page](../tests/black-box/README.md#on-separate-machines) has the steps that we used.
