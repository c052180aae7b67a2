# Sending chunks out, and hedging them

**The problem.** The resolver executes in sequence order, so one chunk that is late holds up every transaction behind it. Any of 64
executors may be slow, paused or gone. Yet nobody should wait over 200 ms, also while a machine fails.

**What makes it easy.** [A trace is a fact](whole-state-resolver.md#the-choice), whoever found it and however often. So a chunk may be
sent twice, or given up, without asking anybody, and no executor has to be declared dead first. A wrong decision only wastes work.

We built one design, and changed it where runs showed a fault. No other scheduler was built or measured against it.
The code is in [dispatch/](../crates/roles/resolver/src/dispatch/mod.rs).

## The choice

| question | answer | why |
|---|---|---|
| What goes out? | A transaction whose rules are forecast to cost 2,000 instructions or more. | Anything less is cheaper to run than to send. Sending everything is [the design that lost](guarded-deltas.md). |
| How large is a chunk? | 10,000,000 instructions while the executors are idle, rising to 90,000,000 when all are busy. One that is not full goes 1 ms after the last. | Small chunks are done soonest, and large ones cost the fewest messages. |
| Who gets it? | The executor that has been idle longest. If none is idle, the one that should finish it first, by its measured speed. | All take part, so all their speeds are known. |
| How many may one have? | Two, or three with a hedge or a repair. | It runs one while it fetches for the other. |
| When is it overdue? | After 1.5 times the time that it should take, and a slack: 12 ms and twice the recent mean lateness, but at most 300 ms. | The slack grows when every chunk is late, as on a slow network, where sending again would not help. |
| And then? | It is *hedged*: sent to a second executor, and the first answer counts. The late executor gets no more until it is heard from. | |
| And if that is late too, or nobody has room? | It is *abandoned*, and the resolver runs its rules itself. | So results come even with every executor paused, at one core's pace. |

The price is work done twice, which `executions_per_tx` counts. `chunks_hedged_total` and `chunks_abandoned_total` say how often.

## What runs changed

The figures are single runs on the reference cluster, and come from the entries that are linked.

- **Hedging alone was too slow for the slowest 1%.** On `close` at 80,000 a second, a chunk was hedged when some 25 ms late, about once in
  two seconds. Now a small chunk that everything waits for is abandoned when it is 5 ms later than usual, with no hedge. That costs 0.6 to 1% more
  executions, and [we could not show a gain above the noise](where-the-time-went.md#4-one-late-chunk-holds-up-all-behind-it). It stays because
  it bounds what a stalled executor can cost.
- **Oldest first was the wrong order for an executor.** A resolver that came back from a pause sent chunks that were long settled, and those
  [went ahead of the ones that mattered](where-the-time-went.md#two-collapses-that-only-the-final-runs-showed). There were refusals after 3 of 9
  such faults, and after none of 7 once those chunks went last.
- **The forecast must outlive a takeover.** Without it every rule counts as dear, so a new resolver cut chunks of 24 transactions, and
  [the rate collapsed](shards-and-reads.md).

`cargo test -p keelhaul-resolver --test engine` runs the dispatcher on a network that loses and delays, and with every executor paused.
