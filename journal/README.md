# The journal

One file for each key decision: the problem and how we knew of it, the options with their numbers, the wrong guesses, and the choice.
An entry is a record, and its figures are those of its day. [The architecture](../docs/architecture.md) and [Performance](../docs/performance.md) say what holds now.
An entry that has been overtaken says so at its top, and links to its successor. Designs that lost are kept, runnable, in [experiments/](../experiments/README.md).

If you read only a few, read these, in this order:

1. [The resolver holds the whole state](whole-state-resolver.md): why only rules are executed speculatively.
2. [Guarded deltas](guarded-deltas.md): why a hot account costs nothing.
3. [Two active resolvers](two-active-resolvers.md): doing work twice in place of detecting failures.
4. [Restarting without trusting the disk](restarting-without-trusting-the-disk.md): where Keelhaul is stricter than Raft.
5. [Posting without memory](posting.md): how each batch reaches the ledger exactly once.
6. [Admission by measurement](admission-by-measurement.md): serving every honest broker, and refusing the flooder.

## All entries

**Executing transactions**

- [The resolver holds the whole state, and executors return traces](whole-state-resolver.md)
- [Guarded deltas, against naive speculation](guarded-deltas.md)
- [Two active resolvers](two-active-resolvers.md)
- [Sending chunks out, and hedging them](dispatching-chunks.md)
- [How many shards, and who reads](shards-and-reads.md)
- [When to send work twice](sending-work-twice.md)
- [One forecast for rules that conflict](one-forecast.md)
- [Re-running conflicts: one at a time, or side by side](rerunning-conflicts.md) (partly replaced)
- [One core executes](one-core-executes.md)
- [Which resolver works](retired/which-resolver-works.md)

## Reading an entry

- A figure such as "80,000 a second" counts transactions. `close`, `heavy`, `plain`, `flat`, `chain` and `storm` are [the workloads](../docs/workloads.md).
- *The reference cluster*, and the targets T1 to T13, are described in [Performance](../docs/performance.md).
- *The first version* is 0.1, commit `84378d3`. *The contract* is [the specification of transactions](../docs/transactions.md).
- "A load of 50", said of a machine, is its load average. Many runs shared a machine with other work, and say so.
- [The architecture's terms](../docs/architecture.md#terms) apply, but older entries use some older words:

| then | now | then | now |
|---|---|---|---|
| on duty, spare | active, standby | scout, habits | read predictor, access patterns |
| judge, upheld | validator, validated | forecast, tactic | cost estimate, speculation policy |
| beat, patience | heartbeat, timeout | enclosed | inlined |
| the door | a gateway's admission | dear | expensive |

## The main job

A broker submits transfers and trades, and gets each one's durable result.

**The target.** At the market close, 80,000 transactions a second over 3,000,000 accounts, the slowest 1% wait at most
25 ms (it was 50 for version 0.1), and nobody waits over 200 ms, also while a machine fails. After that comes the highest rate at which the wait
stays within 200 ms. [docs/performance.md](../docs/performance.md) lists every target with what was measured.

## What we took from Block-STM

Block-STM (Gelashvili and others, 2022) runs an ordered block on many threads of one machine.

- **Taken: a preset order is a help.** There is one right answer, the serial one, so work may be repeated or thrown
  away freely and checked against a serial oracle.
- **Taken: multi-version reads.** A transaction reads the newest version written below its own number.
- **Taken: validate the read set, and re-run only what failed.**
- **Taken, from Aptos's later aggregators and deferred objects: a hot counter is a delta with a bound,** not a read and
  a write. Our legs are guarded deltas, and `holds` is a predicate that survives any change that leaves its answer alone.
- **Left: the collaborative scheduler and its ESTIMATE marks.** They assume that waiting for a neighbour costs a cache
  miss. Here it costs 2 ms, so a chain of 500 would take a second. We repair a stale read in one place, in order.
- **Left: blocks as barriers.** The log streams through, and nothing waits for the slowest member of a block.

## What we took from optimistic rollups

From the OP Stack's derivation specification and batcher, and Arbitrum Nitro's batch poster and inbox:

- **Taken: state is a pure function of posted data.** There is no genesis file, so the base ledger alone rebuilds everything.
- **Taken: stages.** Their unsafe, safe and finalized heads are our `executed`, `published` and `final`.
- **Taken: a poster that remembers nothing,** and works out its next step from the chain.
- **Taken: an append names what it follows,** so a repeat or a deposed poster is rejected by the ledger itself.
- **Taken: one byte stream cut into frames,** since a batch may be larger than an entry.
- **Changed: roots go ahead of data.** A rollup posts data first and roots later. Our traffic outruns the ledger more than
  tenfold at the peak, so headers jump the queue and bind the venue at once.
- **Left: interactive fraud proofs.** A referee that re-executes is enough where the referee is not a contract.
