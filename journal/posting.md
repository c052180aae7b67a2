# Posting without memory

**The problem.** The ledger takes one entry every 12 s, shows it 12 s later, and may then take it back. The venue outruns
it tenfold, one batch fills several entries, and the codec's model depends on all that came before. Posters crash.
Still every slot should be full, every header anchored within 30 s, and nothing posted twice.

**The choice.** The compressed stream is a pure function of the log, and every entry carries a mark of how far it has come.
Two posters without disks each offer the entry that follows the last mark. No code handles a crash, a lost reply, a
rival or a rewrite: each is a tip other than the one expected. We did not build a poster with a leader and a saved
cursor, since it would need all this as well, for the case that its cursor is stale.

All times here are from a shared machine with a load of 40 to 90 on 32 cores. Bytes and simulated times do not depend on that.

## When in the slot

From `under_backlog_every_slot_is_full_and_headers_still_go_first`, in simulated time, with one line changed for each loser.

| | slots used | slowest anchoring |
|---|---|---|
| as soon as the slot is free (`LEADS_PER_SLOT = 1`) | 100% | 36 s |
| only when nothing is pending (`pending.is_empty()` in `Poster::plan`) | 52% | 38 s |
| **2 s before the slot ends, on top of what is pending** | 100% | under 30 s; 26 s in the benchmark |

Sending a full entry early looks harmless, but it lands no sooner, and the headers sealed just after it wait a slot more.

## How often the codec starts afresh

A restarted poster must encode its segment again, so short segments restart quickly and compress worse.

    cargo run --release -p keelhaul-audit --example settlement -- --workload plain --seed 77 --segment-bytes N

| segment | bytes a transaction | restart, after 2,000,000 transactions |
|---|---|---|
| 1 MiB | 5.975 | 7 s |
| 8 MiB | 5.624 | 13 s |
| **64 MiB** | 5.519 | 23 s |

We expected short segments to break the target of 6.5 bytes. They do not: even a reset at every batch meets it.
We kept 64 MiB because the ledger's bytes limit the whole venue, while a slow restart is hidden by the other poster and
does not delay headers. If both restart at the end of a segment, bodies stop for some 40 to 50 s (extrapolated).

## What was measured

2,000,000 `close` transactions over 3,000,000 accounts. The set-up's bytes are counted and its transactions are not.

| | target | simulated time, seed 77 | 20 real processes, real 12 s slots, seed 78 |
|---|---|---|---|
| ledger bytes a transaction | 6.5 | 5.519 | 5.519 |
| slots used | 95% | 43 of 43 | 43 of 43 |
| entries 99% full | all but the last | all but the last | all but the last |
| slowest anchoring | 30 s | 26.0 s from the seal | 27.6 s from execution |
| audit against the ledger's pace | 5 times | 8.8 times (59 s of real time) | followed it, to the cluster's root |

The first column is `cargo run --release -p keelhaul-audit --example settlement -- --seed 77`. For the second, `keelhaul submit`
sent the file in 26 s while `benchmarks/settlement.py` watched, and the last transaction was final 526 s after it was executed.
One poster was killed about six minutes in, and no slot was missed. No rewrite happened in that run.
Each poster held 86 MB when we looked, halfway.

## Wrong guesses

- We first worked out the drain rate from the marks alone. They count the bytes of a half-posted batch and not its
  transactions, so early in the real run the status promised 4,710 s for a backlog that took under 500. The rate now comes from
  the poster's own complete batches.
- The storm test first had 8 seeds of 80,000 incompressible transactions. It passed, but took two minutes of processor time, nearly
  all in the codec. It now has 2 seeds of 36,000, and `SETTLEMENT_SEEDS` gives more. 60 seeds passed. The first size is a soak,
  which passed in 80 s on a busy machine: `SETTLEMENT_SEEDS=8 SETTLEMENT_TRANSACTIONS=80000 cargo test -p keelhaul-audit two_posters`.

## Measured again, and a second thread

At commit `ab2949a` [the same run on real processes](../benchmarks/results/settlement/close.txt) gave 5.520 bytes a transaction, 43 of 43 slots used, and a slowest anchoring of 29.9 s.
That is 2 s more than before, on a machine that was just as busy. A header now waits up to 2 s for a second executor's root, which may be the cause.

A poster decodes each frame again before it posts it, which took half its time. That does not matter at 4,000 a second, but it set the pace of [draining a day's backlog](a-days-backlog.md)
with short slots. On a machine with far more threads than cores:

| the check runs | transactions a second |
|---|---|
| on the poster's thread | 87,000 (an earlier run, on a quieter machine) |
| on a new thread for each frame, in step with the encoder | 90,000 to 105,000 |
| **on one thread for each batch, behind a queue** | 120,000 to 185,000 |

The longest wait for a header that we have seen since was 64 s from execution, once, on a busy machine.
