# The independent check of version 0.2

This is the record of every run of [the black-box check](../tests/black-box/README.md) against version 0.2, the failed ones too.
[The promises](../docs/promises.md) says what holds now.

## The problem

[The first check](first-independent-check.md) passed, and reviewers then showed that a scripted operator could destroy a venue and that one key could
stop it. That check had played only a patient operator and polite brokers. Since then most of the system was rewritten, and it promises much more.
So someone who had written neither the system nor the first check extended it, again from the documents and the public interface alone.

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
| `1e477a7` | `pruning` | Twice, a gateway that had run for under 20 ms answered a repeat with `too_large`. Nothing was lost or applied twice. | The system is wrong, or was: see below. |

## Where the check was wrong

Each of these failed a run. None was mended by changing a seed, a rate or a limit.

| the check | why that was wrong | now |
|---|---|---|
| expected reads to go on after it had forged a root on the ledger | A header that the venue did not make is now a fork, which stops reads. | The halt is reached by a forged body. The forged root has its own scenario. |
| expected healthy posters after that forged body | They rightly say that the ledger's stream is not theirs. | They must fail `/health`. |
| expected a gateway to keep 4,096 silent connections | Strangers now have 2,048. | Both budgets are tried. |
| left `by` out where the venue named a broker | It was a slip in the check's own JSON. | Mended. |
| took a file that `submit` had split for a request torn apart | The clients split costly requests, as documented. | They get requests that they must split, and each transaction is traced. |
| expected `unauthenticated` for a revoked read-only key, from a gateway that was cut off | That gateway had not heard of the revocation, and said `forbidden`. | Revocation is tried with a key that could write. |
| gave a machine that was replaced twice the address 127.0.2.300 | `init` now checks hosts. | Mended. |
| kept `audit --follow` running with the old `ca.pem` after a rotation | Clients need the new one. | It is started anew, as is the Python client. |
| expected a gateway with slow links to send its clients away | It now reports its distance, and the client chooses. | It must report a distance much longer than the other's. |
| flooded a gateway with requests of 4,000 transactions | They are now `too_large`, so nothing was overloaded. | As many transactions go in smaller requests. |
| forbade `too_large` for a repeat while both resolvers were dead | A repeat is promised its results only with a resolver in reach. | The claim has that condition. |
| had two forgeries that could pick an unfit target | One needs a request with two results, and one a batch that changes the root. | Mended. |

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
