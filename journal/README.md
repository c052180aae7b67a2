# The journal

One file for each key decision: the problem, how we knew, what we tried, the numbers, the wrong guesses, the choice.

| about | entries |
|---|---|
| speed | [The baseline](baseline.md) · [Where the time went](where-the-time-went.md) · [Making room on the resolver's thread](the-resolvers-thread.md) · [Executing on all of the resolver's cores](parallel-execution.md) · [Overlapping the waves](overlapping-waves.md) · [Measuring waits](measuring-waits.md) · [The everyday wait](the-everyday-wait.md) |
| execution | [The resolver holds the whole state](whole-state-resolver.md) · [Which resolver works](which-resolver-works.md) · [Two active resolvers](two-active-resolvers.md) · [Guarded deltas](guarded-deltas.md) · [Sending chunks out, and hedging them](dispatching-chunks.md) · [Shards and reads](shards-and-reads.md) · [Re-running conflicts](rerunning-conflicts.md) · [Misleading the executors](misleading-the-executors.md) · [Running each rule twice](running-rules-twice.md) · [Running rules](running-rules.md) · [The slowest rule](slowest-rule.md) |
| the state | [One cache line an account](state-layout.md) · [A quad tree that keeps no leaves](state-commitment.md) |
| the log | [Which Raft library](raft-library.md) · [The log's files](log-files.md) · [Restarting without trusting the disk](restarting-without-trusting-the-disk.md) · [Routing round a broken link](routing-round-a-broken-link.md) · [Faster failover](faster-failover.md) · [The registry is a fold over the log](the-registry.md) · [Thirteen million streams](thirteen-million-streams.md) |
| gateways | [One port for HTTP and gRPC](one-port.md) · [Strangers](strangers.md) · [Stolen certificates](stolen-certificates.md) · [Pinning the formats](pinning-formats.md) · [Resending safely](resending-safely.md) · [A gateway that lags](a-gateway-that-lags.md) · [Telling overload from a stall](telling-overload-from-a-stall.md) · [One broker against the rest](one-broker-against-the-rest.md) · [Brokers' shares](brokers-shares.md) · [Overload by Little's law](overload-by-littles-law.md) · [An outsider's attacks](an-outsiders-attacks.md) |
| archives | [Archives hold the same bytes](archive-files.md) · [Checkpoints without the state](archive-checkpoints.md) · [Two workers for the archive](archive-workers.md) · [The store is the backup](the-store-is-the-backup.md) · [Falling back](falling-back.md) · [A day's backlog](a-days-backlog.md) |
| history | [History in the store](history-in-the-store.md) · [Legs without storing them](legs-without-storing-them.md) · [The feed](the-feed.md) · [A description of the API that is true](a-true-description.md) |
| settlement | [A codec that learns](codec.md) · [Posting without memory](posting.md) · [How the base ledger keeps time](base-ledger.md) · [The audit and the referee](audit-and-referee.md) · [Auditing from snapshots](auditing-from-snapshots.md) · [Noticing a restored copy](noticing-a-restored-copy.md) · [Reads and restarts of the ledger](ledger-reads-and-restarts.md) |
| processes | [One thread for a role](the-runtime.md) · [Following the bottleneck](cheaper-transactions.md) · [What health means](what-health-means.md) · [Leaving no process behind](leaving-no-process-behind.md) · [Killing nodes from the console](killing-nodes-from-the-console.md) |
| testing | [Simulating the cluster](simulating-the-cluster.md) · [Faults on real processes](faults-on-real-processes.md) · [Bugs that the tests found](bugs-found.md) · [The independent check](independent-check.md) · [Tests that fail rarely](tests-that-fail-rarely.md) |

The records of version 0.1 are here too: [its measurements](first-measurements.md), and [its independent check](first-independent-check.md).
An entry uses the words of its day. Older ones say *on duty* and *spare* for active and standby, *judge* for validator, *scout* for read predictor,
*patience* for timeout, *enclosed* for inlined, *habits* for access patterns, *the door* for a gateway's admission, and *dear* for expensive.

Designs that lost are kept, runnable, in [experiments/](../experiments/README.md).

## The main job

A broker submits transfers and trades, and gets each one's durable result.

**The target.** At the market close, 80,000 transactions a second over 3,000,000 accounts, the slowest 1% wait at most
50 ms, and nobody waits over 200 ms, also while a machine fails. After that comes the highest rate at which the wait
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
