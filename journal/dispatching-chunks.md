# Sending chunks out, and hedging them

*Since version 0.3 a hedge [waits longer while the executors are saturated](sending-work-twice.md), and there are no repairs.*

*A chunk is a group of transactions that a resolver sends to one executor. The design is that of version 0.1, and the table has today's figures. In version 0.2 [either resolver may send a chunk](two-active-resolvers.md), and does so [before its entry is committed](the-everyday-wait.md).*

**The problem.** The resolver executes in sequence order, so one chunk that is late holds up every transaction behind it. Any of 64
executors may be slow, paused or gone. Yet nobody should wait over 200 ms, also while a machine fails.

**What makes it easy.** [A trace is a fact](whole-state-resolver.md#the-choice), whoever found it and however often. So a chunk may be
sent twice, or given up, without asking anybody, and no executor has to be declared dead first. A wrong decision only wastes work.

We built one design, and changed it where runs showed a fault. No other scheduler was built or measured against it.
The code is in [dispatch/](../crates/roles/resolver/src/dispatch/mod.rs).

## The choice

| question | answer | why |
|---|---|---|
| What goes out? | A transaction whose rules are expected to cost 2,000 instructions or more. | Anything less is cheaper to run than to send. Sending everything is [the design that lost](guarded-deltas.md). |
| How large is a chunk? | 5,000,000 instructions while half of the executors are idle, rising to 90,000,000 as all get a queue. One that is not full goes at once. | Small chunks are done soonest, and large ones cost the fewest messages. |
| Who gets it? | The executor that should return it first, by its measured speed and lateness, in this site if it has room. One chunk in 16 goes to the one that has been idle longest. | Every result waits for the slowest chunk before it. The others must still be measured. |
| How many may one have? | Two, or three with a hedge or a repair. | It runs one while it fetches for the other. |
| When is it overdue? | After 1.5 times the time that it should take, and a slack: 3 ms and twice that executor's recent mean lateness, which counts as 150 ms at most. | The slack grows when every chunk is late, as on a slow network, where sending again would not help. |
| And then? | It is *hedged*: sent to a second executor, and the first answer counts. The late executor gets no more until it is heard from. | |
| And if that is late too, or nobody has room? | It is *abandoned*, and the resolver runs its rules itself. | So results come even with every executor paused, at one core's pace. |

The price is work done twice, which `executions_per_tx` counts. `chunks_hedged_total` and `chunks_abandoned_total` say how often.

## Which adaptive parts earn their place

Each was switched off in turn, with [a patch](../experiments/resolver-mechanisms/README.md) or a setting. These are [single runs](../benchmarks/results/resolvers/waits-second-series.txt)
of 6 s on 32 executors, with `heavy` at 90,000 a second. Each part also has a test, in [the pool's tests](../crates/roles/resolver/src/dispatch/executor_pool/tests.rs) or the engine's.

| | p50 | p99 | refused |
|---|---|---|---|
| as built | 25 ms | 52 | 0 |
| without each executor's mean speed | 35 | | 28,637 |
| without its mean lateness | 27 | 78 | 0 |
| with chunks that do not grow | 95 | | 18,215 |

[The preference for quick executors](the-everyday-wait.md#the-quickest-executors) has its own figures. Suspending a late executor showed **no** gain with 8 of 32 paused on `close`, since its
lateness already keeps chunks from it while others are idle. It stays for the case that no other is idle, which was not measured.

Running a small late chunk in place, described below, is gone: it never showed a gain, and the ordinary hedge now comes as soon.

## What runs changed in the first version

The figures are single runs on the reference cluster, and come from the entries that are linked.

- **Hedging alone was too slow for the slowest 1%.** On `close` at 80,000 a second, a chunk was hedged when some 25 ms late, about once in
  two seconds. Now a small chunk that everything waits for is abandoned when it is 5 ms later than usual, with no hedge. That costs 0.6 to 1% more
  executions, and [we could not show a gain above the noise](where-the-time-went.md#4-one-late-chunk-holds-up-all-behind-it). It stayed because
  it bounded what a stalled executor can cost.
- **Oldest first was the wrong order for an executor.** A resolver that came back from a pause sent chunks that were long settled, and those
  [went ahead of the ones that mattered](where-the-time-went.md#two-collapses-that-only-the-final-runs-showed). There were refusals after 3 of 9
  such faults, and after none of 7 once those chunks went last.
- **The estimate of costs must outlive a takeover.** Without it every rule counts as expensive, so a new resolver cut chunks of 24 transactions, and
  [the rate collapsed](shards-and-reads.md).

`cargo test -p keelhaul-resolver --test engine` runs the dispatcher on a network that loses and delays, and with every executor paused.
