# Auditing from snapshots

The audit still works like this, but the referee [no longer uses snapshots](a-referee-that-never-stops.md), and the reader described here had a hole.
Since 0.4, headers are found [by reading the ledger from its start](bugs/settle-forked-chain-passes-audit.md), and not by a search.

## The problem

Anyone must be able to re-execute a batch, but the audit and the referee began at batch 1. A chain of 25,000,000 transactions, which the ledger
carries in under two hours, already took four minutes, and that with no rules to run. A year's chain would never be finished.

Checking batch N takes three things: the state before it, its header, and its body. The headers are found by binary search. The other two were the decisions.

## The state

| option | why, or why not |
|---|---|
| Proofs of only the accounts that the batch touches, as a stateless client uses | Tiny, but the venue would have to make them for any old batch on demand, and so keep every old tree. |
| A snapshot after every batch | 45 MB every 2 s at 3,000,000 accounts. |
| Snapshots made by the referee | It would have to execute everything all the time, which [we had avoided](audit-and-referee.md). |
| **Some of the archives' checkpoints, copied to the store** | They exist already, end at a seal, and hold the registry too, so recovery can use the same objects. |

A fixed interval is wrong for some size of venue. So a snapshot is due after one transaction for each 32 bytes of the checkpoint, which keeps the store's growth per
transaction the same at any size. At 3,000,000 accounts the first came after some 5,000,000 transactions and took 45 MB, so about 9 bytes a transaction.

A snapshot comes from the accused, so reading one is an attack surface. Applying a write panics if its account is not open, and one write can open four billion
accounts. The reader therefore accepts only the writes that a true snapshot has. It also refuses a field that the state root leaves out, the use of an authority
that has no limit. A test flips bits all through a snapshot, and expects an error, another root, or the very same state.

## The body

We had not expected this to be the larger cost. The codec learns as it goes, so a batch can be decoded only after all before it in its segment, which is
about 5,000,000 transactions of `plain` at some 230,000 a second.

| option | why, or why not |
|---|---|
| Put the codec's model in the snapshot. | Nothing on the ledger vouches for it. A venue could post bytes that only its own model decodes, and the audit would call them published. |
| Take the transactions from the store, and check them against the header. | The same: it would not show that the public can read them. |
| Segments of 8 MiB, not 64 | The decoding would take an eighth of the time, but the ledger would [carry 1.9% less](posting.md#how-often-the-codec-starts-afresh), and it limits the whole venue. |
| **Decode from the start of the segment.** | It costs up to 20 s, and no more however old the chain is. |

## What was measured

    benchmarks/long-chain.py target/release/keelhaul FOLDER 20000 250000 25000000
    SAMPLES=4 benchmarks/long-chain.py target/release/keelhaul FOLDER 3000000 6000000

These are single runs of `plain` on real processes with slots of 200 ms and the files in memory. The machine's 32 cores had a load of 50 to 170 from other work,
so CPU seconds are the better guide. [The raw results](../benchmarks/results/long-chain) have every sample.

| | 258,885 transactions | 25,003,897 transactions | 6,023,605, at 3,000,000 accounts |
|---|---|---|---|
| the audit from batch 1, in CPU seconds | 2.6 | 208 | 76 |
| one batch from a snapshot, the least to the most | 0.5 to 1.4 | 0.95 to 20.0 | 8.0 to 19.9 |
| the referee's verdict on the last batch, in seconds | 1.8 | 18.7 | 19.1 |

So the time for one batch is not flat, but a sawtooth that follows the batch's place in its segment and not its place in the chain. Transaction 10,557,206,
just after a segment's start, took 0.95 s, as the short chain's batches did. The slowest samples were 18.2 s at 4,091,910, 20.0 s at 15,386,706 and 19.5 s at 25,003,897.
The short chain is quick throughout only because it never fills its first segment.

The samples on the long chain happened to fall soon after snapshots, so they leave out up to 500,000 transactions of execution. Rules make that part larger:
`close` is audited at about 34,000 a second, so at 3,000,000 accounts one batch can take some minutes (reckoned, not measured).

### On a day's chain

[The chain of 411,157,069](../benchmarks/results/backlog/400-million-drained.txt) lets a hundredfold be tried with full segments at both ends. In CPU seconds:

| batch | ends at transaction | starts from | |
|---|---|---|---|
| 8 | 4,260,564 | batch 1, as no snapshot is earlier | 27.1 |
| 18 | 7,091,435 | the snapshot just before it | 14.0 |
| 366 | 410,845,903 | the snapshot just before it | 12.4 |
| 377 | 411,157,069 | the snapshot 12 batches before it | 23.4 |

So a chain that is 96 times as long costs no more, although its state is several times as large. What does count is the distance to the last snapshot, at about 10 µs a transaction.
That was 5,000,000 to 15,000,000 while the executors kept up. When they [fell behind](a-days-backlog.md#draining-all-of-it) it grew, at last to 152,000,000, whose last batch takes 25 minutes.
An archive remembers only four places for a checkpoint while it waits for their roots, since each holds a copy of the registry. We left that as it is: the gap follows the
executors' lag, and not the age of the chain.

## Ranges

Our first choice was twice as many ranges as threads, evenly spread. But every range decodes its segment from the start, and this chain has only five.

| on the long chain | seconds | CPU seconds |
|---|---|---|
| from batch 1 | 244 | 208 |
| 3 threads, even ranges | 111 | 267 |
| 8 threads, even ranges | 56 | 347 |
| 32 threads, even ranges | 69 | 703 |
| **32 threads, and no range shorter than half of what it must decode first** | 60 | 322 |

The last halves the work of the one before it. The machine had no 32 idle cores to give, so these do not show the best time on the clock.
The chain of 3,000,000 accounts had only one snapshot, near its end, and ranges gained nothing there.

A range takes the watermarks of its first entry on trust. So the range before it reads that entry to its end, although its own last batch may end sooner. Tests run
every forgery, and 150 garbled chains, both from batch 1 and in ranges, and require the same first wrong batch for the same reason.

## The referee

The referee may not depend on the store, which is the venue's. It waits one slot for a snapshot, and then executes from batch 1 while the search goes on. A false
snapshot sends it to the one before.

Starting anywhere brought a new way to stall it. It used to move only forwards, so every challenge came nearer with each step. Now a flood of challenges of early batches
could send it back for ever. So it takes challenges in the order of their notes, and one whose batch is not yet final lets the others pass.

One thing changed for challengers. A verdict used to be upheld if any earlier batch was wrong. It now covers only the batches since the snapshot, so they must name the wrong one.
