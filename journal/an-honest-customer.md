# The independent check of version 0.3

This is the record of every run, the failed ones too. [The promises](../tests/black-box/promises.md) says what holds now.

## The problem

[The last check](independent-check.md) played an attacker, and so never noticed that honest brokers were refused. A model that had written neither the product nor that check
therefore wrote [an honest customer](../tests/black-box/README.md#the-customer), from the documents alone. One `keelhaul replay` manages about half of the venue's rate, so the customer replays the log in segments, side by side, while the load runs.

## On separate machines

[The run](../benchmarks/results/independent-check/150f8d0-customer-machines.txt) was of `150f8d0`, built without link-time optimization. The venue had 21 virtual machines with 58 cores: 3 gateways, 5 sequencers, 2 resolvers, 8 executors, and 3 for the archives, ledgers, posters and referee.
Three more ran the load, the follower and an S3 server, versitygw. TLS was on, and every setting was at its default. The load was 80,000 a second of `market` and 4,000 of the customer's own, over 3,000,000 accounts.

| part | losses of power | partitions | pauses | kills | emptied disks | lossy links, slow disk |
|---|---|---|---|---|---|---|
| until 610 s, one machine at a time | 11 | 12 | 10 | 6 | 4 | |
| from then on, overlapping, and on whole roles | 14 | 9 | 5 | 13 | 7 | 2 |

Three further faults were aimed at the sequencers' leader, found none at that instant, and are not counted.

**No answer was wrong.** All 7,397,276 acknowledgements and 1,634,802 reads matched a log of 78,424,923 transactions, and none of 796,174 refused or expired requests was in it. All 31 segments replayed to the ledger's roots.
The audit covered the 5,211,602 transactions that had been published.

**With one fault at a time, all 4,513,699 requests were acknowledged,** and no copy was refused as overloaded.

**The run failed all the same, and was cut short.** It was meant to reach 100,000,000 transactions and 100 faults.

1. At 891 s all three archives lost their disks. The brake refused everything for about 15 s, while they refilled from the store.
2. The newest snapshot was 12,000,000 transactions old, where [about 5,000,000](../docs/auditors/auditing.md#starting-from-a-snapshot) are usual. Both resolvers, 14 s apart, went back to it in order to make the archives' blocks again.
   So every request was `unavailable` from 927 s on. The next fault took the power from every node at 987 s, and the resolvers had caught up at 1,030 s.
3. After that restart both posters said for 31 s that the base ledger holds transactions which the venue lacks, and advised `keelhaul recover`. That was untrue, and they went on by themselves.
4. The customer sends a request in doubt again every second or two. Those piled up until the load's machine was saturated, and their ids grew older than 65 s. The venue settles such ids
   slowly: about 4,000 transactions' worth a second, once the load's machine had cores to spare again. It refused the other copies as `overloaded`. From 1,030 s on, only about 4,000,000 transactions were added.
5. We raised the load's limit on memory at 1,189 s, which did not help, and stopped new arrivals at 1,250 s so that the record could be judged. The last loss of power came after the load had ended.

**45,964 requests were still in doubt after five minutes,** when the customer gives up. That breaks one of its claims. [The causes have since been mended](when-every-archive-is-lost.md). The customer's own retries and saturation are part of the cause, and the run cannot say how large a part.

[An earlier try](../benchmarks/results/independent-check/e945017-customer-machines.txt) at `e945017` had 7,680,069 transactions and 5 faults, and only four executors. It also failed: when the machine with two of them lost power, 133 requests were refused within 6 s.
The wait for executors grew steadily meanwhile, so we take that for a true overload. All else was kept.

### The same run again, after those repairs

[The run was repeated](../benchmarks/results/independent-check/8248875-customer-machines.txt) at `8248875`, on 24 machines, with the same load and seed. This time it lasted its 1,380 s, and **every claim was kept.**

| part | losses of power | partitions | pauses | kills | emptied disks | lossy links, slow disk |
|---|---|---|---|---|---|---|
| until 610 s, one at a time | 11 | 11 | 9 | 5 | 5 | |
| from then on, overlapping, and on whole roles | 14 | 10 | 12 | 15 | 10 | 3 |

Some faults that were aimed at the leader struck its successor too, and count once here. Two of those fell in the first part.
All 9,908,944 acknowledgements and 2,325,692 reads matched a log of 111,921,001 transactions, whose 44 segments replayed to the ledger's roots. All 143,257 requests in doubt ended in their results or `expired`.
When the three archives lost their disks at 891 s, trading went on. For 17 s, under 1,000 transactions a second got `unavailable`, as the repeat of an old id does while no archive can answer.

The judge allows any documented error once several machines are down, so we read the load's report as well. It shows three things that a broker would not like.

1. **After each loss of power on every node, honest requests were refused as `overloaded` for four to seven seconds, and 288 copies as `too_large`.** [The rules for admission](../docs/operators/overload.md#will-my-request-be-taken) allow both.
   The resends of the outage were several times the usual rate, and a gateway that has just started knows no broker's usual rate. A refusal restrains a broker, and a restrained broker's request may take only 12 ms.
   So the promise that nobody is refused holds only while the venue keeps up, and not in the first seconds after an outage.
2. **When the majority was lost at 632 s, the first refusals said `overloaded`,** and only later ones `unavailable`. That is allowed for a request that has waited 1.3 s, and it is explicit and true to its guarantee, but it names the wrong cause.
3. **For up to 12 s after the power came back, most copies got no answer at all.** A running gateway must answer within 5 s. The record does not say whether those calls ever reached one, so it neither shows nor refutes that claim.

### After a gateway's pause

The run was made a third time at `d09e477e`, on 24 machines. **Its record was lost, and only these figures from the checker's notes survive.** It had 110,286,068 transactions, 105 faults and 184 changes of rules.
The five promises were kept, but **the run failed: one copy of 4,553,193 was refused as `overloaded`** after a gateway's pause. On one machine, the notes say, the black box kept 20 scenarios of 20, and the operator 58 of 58.

Commit `1a5e01e4` [mended](waking-from-a-pause.md#a-gateway) one way to that refusal, in the gateway's queue. Before the run was repeated, another checker paused one gateway after another on one machine, 45 times a run, and [found a second way](../benchmarks/results/independent-check/paused-gateways.txt).
The gateway's port sheds requests that have waited too long, and it blamed the broker for those that had piled up during the pause. We cannot say which of the two struck the lost run.

| commit | change | `market` a second | copies refused as `overloaded` |
|---|---|---|---|
| `1a5e01e4` | The queue says `unavailable` after a stall. | 40,000 | **4** of 1,298,051 |
| `5f9acf92` | The port takes a stall off each request's wait. | 40,000 | **8** of 1,298,166 |
| `5f9acf92` | | 80,000 | **1,184** of 1,718,355 |
| `b25ccfa9` | The port says `unavailable` for 5 s after a stall. | 80,000 | none |

The machine's other load differed between these runs, so they do not show that `5f9acf92` made things worse. The last repair changes what a broker is told, and not whether it is refused: 14 copies got `unavailable` in that run, and another gateway took each request.

### At `822b0ff5`

[The fourth run](../benchmarks/results/independent-check/822b0ff5-customer-machines.txt) was of `822b0ff5`, built as a release. It had the load, the seed and the timetable of faults of the run at `8248875`, to within a few seconds, and 24 virtual machines with 76 cores.
One thing differed on purpose: a fault that is aimed at the leader could no longer strike its successor too. **Every claim was kept,** and the judge found all 22 lies that were then put into this record.

| part | losses of power | partitions | pauses | kills | emptied disks | lossy links, slow disk |
|---|---|---|---|---|---|---|
| until 610 s, one at a time | 11 | 11 | 9 | 5 | 5 | |
| from then on, overlapping, and on whole roles | 14 | 10 | 12 | 15 | 10 | 3 |

All 9,828,989 acknowledgements and 2,310,805 reads matched a log of 111,141,718 transactions, whose 43 segments replayed to the ledger's roots. No node ended by itself, and none logged an error.
With one fault at a time, no copy that was acknowledged as new waited over 161 ms, except in the two seconds in which a paused gateway woke and answered what it held. That is the wait of one copy: a request whose first gateway is silent has waited 250 ms more.

The load's report shows what the judge allows, and a broker would still notice.

1. **An emptied sequencer is slow to return.** Two of the five lost their disks at about 1,055 s, and voted again only 50 s and 104 s after they had started. Three faults that five whole sequencers would have borne fell in that time, and stopped the venue for about 6, 2 and 5 s.
   It said `unavailable`, and lost nothing. This is why an operator must wait for `/health` before touching the next node.
2. **After each loss of power on every node, service returned 6 to 8 s after the power did.** It took about 6 s when only the two resolvers had lost it. Calls got `unavailable` meanwhile. Unlike at `8248875`, none was then refused as `overloaded` or `too_large`.
3. **1,210 copies were refused as `overloaded`,** in two spells of 2 s. One followed a loss of power on all executors. The other was the brake, 25 s after all three archives had lost their disks.

The two files that the judge reads held 2.2 GB, and were not kept. The record has its verdict, the faults, every replayed root and the load's report.

## On one machine

### At `822b0ff5`, and just before

The product changed again after these runs. [The record](../benchmarks/results/independent-check/ed97bddd.txt) says what was repeated then, and what failed.

[At `822b0ff5`](../benchmarks/results/independent-check/822b0ff5.txt) all was kept: the black box's 20 scenarios and its upgrade, the operator's 58 scenarios, and the customer's run. The black box's two long scenarios were not run.
The operator also kept all 58 at `5f9acf92`. [At `1a5e01e4`](../benchmarks/results/independent-check/before-the-last-fixes.txt), **two of the black box's 20 scenarios failed.** Neither the product nor the check was changed for them.

- **`wide`** had 21 calls of 232,668 that were not answered within 5 s. The four that the check lists took 5.01 to 5.06 s. Six clusters shared 16 cores with other work, at a load average of over 80. We take that for the cause, but did not prove it. The run at `822b0ff5` had two clusters at a time.
- **`surges`** lost a resolver while that was paused. The shell that had started the check in the background ended in the same second. When we repeated that with `sleep`, the stopped process alone got SIGHUP. So start these checks in the foreground, or with `setsid`.

The same checker, who had written none of them, read the last four repairs of the product and three changes to tests.

- The repairs refuse only what was never sent to the log, and the resolver keeps the results that it no longer sends unasked. The test of `1a5e01e4` fails without its repair. No test noticed if every wait that timed out was called a stall, so one was added.
- The two fault tests whose set-up `a8798c93` changed are as strict as before. One keeps its assertions. The other failed for each of three planted bugs: a piece that is counted but not mended, damage that is overlooked, and damage that is not counted.
- The test of the pool of memory still demands exact figures after `8f1ef4d1`, and they follow from the documented rule. The test that `fcb70d80` removed covered only a method that went with it.

### At `150f8d0`, and before

The machine was shared, and mostly had two or three times as much work as cores. [The last runs](../benchmarks/results/independent-check/150f8d0.txt) and [the earlier ones](../benchmarks/results/independent-check/before-150f8d0.txt) are kept.

| check | program | outcome |
|---|---|---|
| black box, 20 scenarios | `150f8d0` | All was kept, in 28,077,660 transactions and 622 faults. The two long scenarios and the upgrade were not run. |
| careless operator, 52 scenarios | `150f8d0`, `1e704a7` | All was kept, both times. |
| customer, 15 faults, on 16 reserved cores | `150f8d0` | All was kept, and all 22 lies were found. |
| simulation, 12,000 new seeds | `150f8d0` | **One failed.** |
| simulation, 4,000 new seeds | `6d42649` | All passed. |
| black box, 11 scenarios | `1e704a7` | **Three failed.** |
| black box, the other 9 | `e945017` | All was kept. |
| customer at 10,500 a second | `1e704a7` | **168 requests were refused** before any fault, while every stage was short of cores. On 16 reserved cores the same run kept all. |
| customer at 84,000 a second, sharing 16 cores with the venue | `1e704a7` | **36 copies were refused** as overloaded, with no fault. Another gateway took each. |

- **Seed 6001656** called fresh ids `expired`. Full disks make two of three sequencers restart while all clocks are a month ahead, so the log's time moves by a month. That was a documented limit, which the simulation
  meant to avoid, but it overlooks a node that stops and starts within one step. The limit was too harsh, and [has been lifted](clocks-that-jump.md#when-a-jump-is-believed-all-the-same).
- **`limits`** found that a call's stated length no longer counted against its broker's memory, which is mended. It also still expected the old limits on idle connections.
- **`sites`** was wrong itself. Its poll for finality waited on a paused gateway, while its own record showed finality after 6 s. It now believes any status that was asked for within the same limit.
- **`clients`** lost a ledger while that was paused, with no message. A paused process cannot end itself, but we did not find out what killed it.
