# The resolver holds the whole state, and executors return traces

*This decision stands. But the entry describes version 0.1, with one active resolver of one thread, and a standby. In version 0.2 [both resolvers are active](two-active-resolvers.md), and each [executes on several cores](retired/overlapping-waves.md).*

## The problem

The starting design had the state only on the executors' shards. Executors would return each transaction's observations and legs,
and a resolver holding only recent writes would check them. [A model of it](../experiments/prototypes/README.md) showed the weak spot: a re-run needs exact values, the
resolver lacks most, and 2 ms misses on 0.6% of transactions use up all its time at 80,000 a second. It also made results wait on
shards: with every copy of one shard down, nothing could be settled until a checkpoint was loaded.

## What we noticed

A transaction has a cheap part and an expensive part, and they differ a thousandfold.

| on one core, 3,000,000 accounts (`keelhaul one-core`) | a transaction | memory |
|---|---|---|
| `plain`: checks and legs | 0.16 to 0.28 µs | 263 MiB |
| `heavy`: the same, with rules | 120 to 200 µs | 219 MiB |

Checking that an account still exists, is not frozen and has the funds *is* the cheap part. Shipping it to another machine and
checking the answer cannot cost less than doing it. And the whole state is small: 1.9 GiB at 30,000,000 accounts.

## The options

| | |
|---|---|
| A resolver with only recent writes | Not built. It needs every mechanism below, and a way to hide its misses besides. |
| Each key's owner validates, in rounds | Not built. The model needed 4 to 21 all-to-all rounds a block, and one for each link of a chain. |
| Speculate on everything, and re-run on any changed value | Built: [guarded-deltas.md](guarded-deltas.md). It re-ran 59 to 72% of `close`. |
| **A resolver with the whole state** | Chosen. |

## The choice

The resolver runs every transaction's checks and legs on the exact state, with the same `execute` as `replay`. Where that reaches
a rule, it looks for a *trace*: the rule's arguments, its questions with their answers, and its verdict, as an executor found them.
If the exact state gives the same arguments and answers, the verdict is taken. If not, that rule runs again.

- **A trace is a fact,** true whatever state it was found on. No stale, repeated or misdirected message can make a result wrong, so
  executors need no fencing, no disk and no agreement on a snapshot. With all of them paused, results still come, at one core's pace.
- **Hot accounts and chains need no special code.** Legs are settled in order, in memory.
- **Reads are a consistent prefix for free,** as they are served between two transactions.
- **A transaction with no rule, or a trivial one, is never sent out.** So on `plain` and `chain` executors only hash the state.
- **Two resolvers need no election.** Both reach the same results, so the spare takes over on suspicion, after 60 ms.

Durability moved to a role of its own, the archive, so that the resolver's thread never waits for a disk.

## What it costs

- One thread sees every transaction. It is the ceiling: on the reference cluster, 950,000 to 1,300,000 a second of `close`.
  It was 600,000 to 800,000 before [room was made on it](the-resolvers-thread.md).
- One machine must hold the state. At 64 bytes an account that is some 500,000,000 accounts in 32 GiB, on paper.
- `executions_per_tx` counts re-runs, hedges and repairs. It does not count the resolver's pass over the cheap part of a speculated
  transaction, which is our validation, just as Block-STM does not count its own.

## Wrong guesses

- We expected the spare resolver to have little to do, as it only applies writes. It was 98% busy at 900,000 a second, *more* than
  the one on duty, because it had no prefetching. See [where-the-time-went.md](where-the-time-went.md).
- We expected the shards to serve most reads. Once the resolver has the values, enclosing them is usually better. See
  [shards-and-reads.md](shards-and-reads.md).
