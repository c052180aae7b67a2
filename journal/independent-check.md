# The independent check of version 0.2

This is the record of every run of [the black-box check](../tests/black-box/README.md) against version 0.2, the failed ones too.
[The promises](../tests/black-box/promises.md) says what holds now.

## The problem

[The first check](first-independent-check.md) passed, and reviews by other models then showed that a scripted operator could destroy a venue and that one key could
stop it. That check had played only a patient operator and polite brokers. Since then most of the system was rewritten, and it promises much more.
So a model that had written neither the system nor the first check extended it, again from the documents and the public interface alone.

## The runs for the release

They found three bugs, which the fixes up to `0275839` removed, and the whole check was then repeated. Nobody who ran it had written any of the product.
To find the cause of a failure we did read the product's code, and the scenarios `catchup` and `stranded` were written after that, to aim at two of those causes.

### On separate machines

Both runs had 30 virtual machines with 63 cores: 5 sequencers, 2 resolvers, 3 archives, 3 gateways, 3 ledgers, 2 posters and 12 executors. One more ran the check,
which was also the venue's S3. TLS was on, slots took 12 s, and the flags were `--rate 80000 --surges --accounts 200000`. A fault came about every 8 s, the hostile broker was
at work throughout, and the last fault took the power from every node. Losses of power hit single nodes and whole roles, and some nodes came back with empty disks. In the longer run some faults overlapped.

| program | seconds | transactions | losses of power | partitions | other faults | outcome |
|---|---|---|---|---|---|---|
| [`581fc9f`](../benchmarks/results/independent-check/581fc9f-machines.txt) | 1,200 | 123,423,599 | 53 | 38 | 22 | **failed: one answer took 5.13 s** |
| [`0275839`](../benchmarks/results/independent-check/0275839-machines.txt) | 580 | 54,998,651 | 30 | 19 | 7 | all kept |

The other faults were pauses, kills of the leader, lossy links and slow disks. The second run was as long as the machines could be had. Four of its partitions copied the one during which the late answer came.
**So the aim of 100,000,000 transactions and 100 faults was reached before the last fixes, and about half of it after them.** One late answer in two million could well be missed by a run of that length, so it is `catchup` that shows the fix.

### On one machine

| program | runs | transactions | faults | failed |
|---|---|---|---|---|
| `581fc9f` | 46 | 91,123,575 | 2,291 | **5:** `absence`, as an archive kept stopping; `backlog` twice and `clients` once, for refused reads; `catchup`, for late answers |
| `7806420` | 24 | 52,323,205 | 1,102 | **2:** `absence` again; `stranded`, for refused reads. `pruning` was not run, as the next program had come. |
| `0275839`, [every scenario](../benchmarks/results/independent-check/0275839.txt) | 24 | 54,859,932 | 1,113 | none, and all 47 forgeries were caught |
| `0275839`, other seeds, with those that had failed | 27 | 69,178,436 | 1,517 | **1:** `absence`, in a test of fairness that was wrong |
| `0275839`, with that test mended | 4 | 20,185,316 | 91 | none |

[Each run is listed](../benchmarks/results/independent-check/all-runs.txt), with its broken claims. Several clusters ran at once on a shared machine of 32 cores, some with their disks in memory. `cuts` played all 114.
A rehearsal of the `remote` mode at `581fc9f`, with 2,543,224 transactions, was kept too.
**The aim of 1,000 faults was reached, and that of 1,000,000,000 transactions was missed:** the last program had 144,223,684, under 2,721 faults.

## The runs before that

**On separate machines, at `11782a2`, all was kept: 14,536,451 transactions at 90,852 a second, under 39 faults.** It was run once, on 85 machines with
TLS and 12 s slots, by the `remote` mode with `--rate 80000 --seconds 160`. The faults came one after another. There were 21 losses of power, twice on
all five sequencers, 17 partitions, some of them one way, and a pause. The archives had private stores, so the store's files and snapshots were not read.

**It was repeated at `077f6a9`, after the fixes for the simulation's stalls, and all was kept: 8,944,525 transactions, under 22 faults.** All sequencers lost power three times,
and all archives twice. The verdicts of [the first run](../benchmarks/results/reference/check-1.txt) and [the second](../benchmarks/results/reference/check-2.txt) are kept.

**On one machine, at `11782a2`, 12 of 14 scenarios were kept and two failed: 25,861,487 transactions, under 669 faults.** It was run once, on 20 cores, and
took 713 s. [The verdicts](../benchmarks/results/independent-check/11782a2.txt) list every claim. In no scenario was a transaction lost, repeated or reordered, or a result, leg, read or root wrong.

| scenario | transactions | faults | outcome |
|---|---|---|---|
| `usual` | 4,334,174 | 95 | all kept |
| `wide` | 8,647,173 | 98 | all kept |
| `backlog` | 279,187 | 55 | **failed: the modest broker was blamed for the backlog.** All 45 forgeries were caught. |
| `clients` | 1,111,254 | 89 | all kept |
| `operations` | 1,030,256 | 18 | all kept |
| `endurance` | 1,384,285 | 25 | all kept |
| `cuts`, all 114 | 5,570,343 | 115 | all kept |
| `sites` | 2,565,066 | 19 | **failed: ten nodes ended, and one request never had an outcome** |
| `impatient` | 205,942 | 53 | all kept |
| `disasters` | 321,889 | 18 | all kept |
| `upgrade`, to `de846ad` and back | 411,918 | 84 | all kept |
| `surface`, `falseroot`, `limits` | | | all kept |

In `sites`, the ten nodes of the site that was paused all ended in the same instant, while they were stopped, and none logged a word. That was the second in which
the shell that had launched the run ended, so a signal from outside is the likely cause. It is not proven, and the run was not repeated. The request without an outcome is
[a finding](#what-it-found) of its own.

The aims were 100,000,000 transactions and 100 faults on separate machines, and 1,000,000,000 and 1,000 on one. These runs missed all four, for lack of time.
`pruning` and `absence` were not run at that commit.

## Choices

**Everything is held against the model, and not against another answer.** A feed that agreed with a statement could be wrong in the same way, as both
come from the archives. The model therefore makes its own legs, and decides for itself who may see each entry and each leg.

**The record keeps digests.** With its legs, an entry is some hundreds of bytes of JSON, and is seen by about two feeds. The record keeps 16 bytes of each
event. A mismatch still names the transaction, the broker and the part that differs.

**The hostile broker is in every run.** A scenario of its own would have been easier to read, but the mistakes of interest are those where a defence meets a failover.

**After a disaster the record is cut back, and not begun anew.** What clients were told of the lost moments is taken out, and its age is held to the
documented 4 s. All that is left, from before and after, must be one history. A check that began anew after `recover` could not see a gap in a stream, or a row stored twice.

**Waits are not claims.** The machine was shared, with a load of 40 to 400 on 32 cores, so a deadline of 200 ms would have tested the machine.
A cut stays in force until the venue has served and settled in spite of it, or 30 s have passed.

## What it found

| at | in | finding | outcome |
|---|---|---|---|
| `ca88307` | `backlog` | When others had nearly filled the backlog, a broker that sent 50 small transfers a second was told that *it* was over its share of the ledger: "21 bytes wait, and it may have 0". | The system was wrong. The share now has a floor. |
| `ca88307` | `disasters` | After an earlier copy was put back, repeats got their results although `/health` said that the ledger held more, and reads with `min_seq` were answered before the comparison was made. The answers were true, but after a fork they would not be. | The system was wrong. Fixed in `06e6986`. |
| `1e477a7` | `backlog` | For a quarter of a second after a restart of everything with a full backlog, repeats got `settlement_backlog`, which reads as "not applied". The fix above had brought this in. | The system was wrong. They now get `unavailable`, since `320702e`. |
| `1e477a7` | `pruning` | Twice, a gateway that had run for under 20 ms answered a repeat with `too_large`. Nothing was lost or applied twice. | The system was wrong. At `9a5e1c3` a gateway whose site was cut off did the same. Fixed in `11782a2`, and not seen since. |
| `11782a2` | `backlog` | With the budget about 98% full of others' bytes, the modest broker, which held under 1% of it, was told ten times that it was over its share of the ledger. That is what the table in [shares](../docs/operators/overload.md) says, but not its promise that nobody else is refused. | The system was wrong. A broker may now [always hold an eighth of what the others do](retired/brokers-shares.md#the-ledger-and-the-state), and it has not been seen since. |
| `11782a2` | `sites` | A request got no answer from a gateway that died, and then `too_large` 901 times from the other. The API's page said to keep sending it until its results come, which they never do. | The page was incomplete: such a request has to go in pieces under the same numbers. The check's writers now do that. |
| `581fc9f` | separate machines | A gateway that had no fault answered one request after 5.13 s. With no record of that size, we reproduced the same answer on one machine: a broker that is slowed down for its feeds could wait without bound. The new scenario `catchup` had 15 such calls. | The system was wrong. [Fixed](retired/brokers-shares.md#a-gateways-threads-and-bandwidth) in `7806420`. |
| `581fc9f`, `7806420` | `absence` | In a venue without a store, an archive that returned after its peers had pruned stopped on an assertion, in one run 17 times. History that it took from its peers overlapped. | The system was wrong. Fixed in `2eacecf`. |
| `581fc9f`, `7806420` | `backlog`, `clients` | Without a majority, queries with `min_seq` were refused as `overloaded`. Each time, a list of the assets had been asked for at the moment of the loss, and held its broker's permits for 3.8 s. The new scenario `stranded` had 95 such refusals. | The system was wrong. Fixed in `0275839`. |
| `0275839` | separate machines | As a partition healed, a poster that had been cut off with one archive logged that the ledger held transactions which the venue lacked. It took that back 0.25 s later, and no gateway acted on it. | **Open.** No claim was broken, but the message is a false alarm. |

## Where the check was wrong

Each of these failed a run. None was mended by changing a seed, a rate or a limit.

| the check | why that was wrong | now |
|---|---|---|
| expected reads to go on after it had forged a root on the ledger | A header that the venue did not make is now a fork, which stops reads. | The halt is reached by a forged body. The forged root has its own scenario. |
| expected healthy posters after that forged body | They rightly say that the ledger's stream is not theirs. | They must fail `/health`. |
| expected a gateway to keep 4,096 silent connections | Strangers now have 2,048. | Both budgets are tried. |
| left `by` out where the venue named a broker | It was a slip in the check's own JSON. | Mended. |
| took a file that `submit` had split for a request torn apart | The clients split costly requests, as documented. | They get requests that they must split, and each transaction is traced. |
| expected `unauthenticated` for a revoked read-only key, from a gateway that was cut off | That gateway had not heard of the revocation, and said `forbidden`. | Under faults such a key may get either refusal, and nothing of it may be sequenced. With no fault it must get `unauthenticated`. |
| gave a machine that was replaced twice the address 127.0.2.300 | `init` now checks hosts. | Mended. |
| kept `audit --follow` running with the old `ca.pem` after a rotation | Clients need the new one. | It is started anew, as is the Python client. |
| expected a gateway with slow links to send its clients away | It now reports its distance, and the client chooses. | It must report a distance much longer than the other's. |
| flooded a gateway with requests of 4,000 transactions | They are now `too_large`, so nothing was overloaded. | As many transactions go in smaller requests. |
| forbade `too_large` for a repeat while both resolvers were dead | A repeat is promised its results only with a resolver in reach. | The claim has that condition. |
| had two forgeries that could pick an unfit target | One needs a request with two results, and one a batch that changes the root. | Mended. |
| took one of the forty ordinary brokers for the one that asks for little during a flood | In `absence` that broker also has its part of the load. Once, at `0275839`, it was refused 10 times in 20, like its peers, while the cast's modest broker was never refused at that gateway. We first blamed two bursts of its own. A second reader found that each refusal overlapped its ordinary requests, and that a burst of the whole market had probably begun the overload. | The modest broker sends those requests. The flood and the threshold are the same, but the test is easier to pass, and no longer sees that [ordinary brokers are shed](../docs/operators/overload.md) beside a flooder. Neither form of it notices a gateway that no longer spares small brokers, since the flooder meets its own share first. A test of the gateway now does. |

## The runs on the way

All were on one machine, with the nodes' disks in memory, so a sync cost nothing, and with slots of 0.3 to 1.5 s.

| program | scenario | transactions | faults | outcome |
|---|---|---|---|---|
| a build from shortly before `ca88307` | `usual`, `backlog` | 7,121,001 and 243,939 | 92 and 60 | failed: the check's slip with `by` |
| | `surface`, `limits` | | | failed: the forged root; the connections |
| | `clients` | | | stopped by hand, as it had the same slip |
| `ca88307` | `backlog` | 290,160 | 57 | **failed: the share of the ledger.** All 44 forgeries were caught. |
| | `disasters` | 195,089 | 19 | **failed: answers from a restored copy** |
| | `clients` | 1,234,739 | 89 | failed: the split file; the read-only key |
| | `surface` | | | failed: the posters' health |
| | `impatient` | 340,590 | 57 | all kept |
| | `sites` | 829,887 | 20 | all kept |
| | `cuts` | 1,423,735 | 31 | all kept |
| | `falseroot` | | | all kept |
| `0097728` | `remote`, on this machine, with 12 s slots | 785,314 | 1 | all kept |
| | `operations`, twice | 1,221,191 | 18 | failed: the address; then the old `ca.pem` |
| | `endurance` | 2,158,485 | 25 | failed: the slow gateway; the flood |
| | `wide` | 8,001,600 | 100 | failed: `too_large` with no resolver |
| | `clients` | 1,016,737 | 90 | all kept |
| | `surface`, `limits` | | | all kept |
| `1e477a7` | `disasters` | 342,058 | 21 | all kept |
| | `backlog` | 196,691 | 56 | **failed: repeats refused for the backlog** |
| | `pruning` | 18,835,819 | 298 | **failed: `too_large` for a repeat** |
| | `endurance` | 1,827,446 | 25 | all kept |
| | `operations` | 1,050,086 | 19 | all kept |
| `0f6427c` and `76efba0` | `upgrade` | 718,009 | 102 | all kept |
| `76efba0`, before `320702e` | `backlog` | 236,671 | 58 | **failed: repeats refused for the backlog**, and a forgery missed its target |
| | `clients` | 1,072,116 | 93 | all kept |
| | `surface`, `limits` | | | all kept |
| `7758ded` | `backlog` | 271,308 | 58 | all kept, and all 45 forgeries caught |
| | `limits` | | | all kept |
| `de846ad` | `remote`, on this machine, with 12 s slots | 4,169,217 | 1 | all kept |
| `9a5e1c3` | `usual` | 6,001,233 | 97 | **failed: `too_large` for a repeat** |
| | `sites` | 1,148,928 | 20 | **failed: the same** |
| | `wide` | 9,720,875 | 92 | all kept |
| | `backlog` | 301,784 | 61 | all kept |
| | `clients` | 1,127,193 | 89 | all kept |
| | `disasters` | 314,222 | 22 | all kept |
| | `impatient` | 211,529 | 54 | all kept |
| | `falseroot` | | | all kept |
| | the others | | | stopped by hand or never begun, to make room for the run at `11782a2` |
