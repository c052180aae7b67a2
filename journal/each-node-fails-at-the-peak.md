# Each node fails at the peak

**The question.** Any one node should be killed, paused or cut off at 300,000 a second, and return, with nobody refused, a p99 of 50 ms and no wait over 200.
At 100,000 a second, a neighbour that takes four cores for 20 ms at a time should leave the p99 within 60 ms. Neither had been measured on real processes.

**Hardly anybody is refused now. Only the leader's death meets the bounds on waits, and the neighbour just misses its own.**

## The figures

[A script](../experiments/scheduling/returns.py) ran e3585f49, with the executor's change below, on a machine of 32 cores that ran nothing else. It had `national` on 30,000,000 accounts at **250,000** a second, and the load shared the machine.
These are single runs of 6 to 21 s. A node is away for a third of that. The host stole much from the first runs, so their waits say little.

| | refused | median, ms | p99 | longest | stolen, s |
|---|--:|--:|--:|--:|--:|
| no fault | 0 | 42 | 408 | 481 | 14.5 |
| an executor is killed | 0 | 86 | 469 | 713 | 22.6 |
| paused | 0 | 35 | 121 | 232 | 1.7 |
| cut off | 0 | 37 | 98 | 268 | 7.7 |
| a resolver is killed | 0 | 31 | **1,368** | 1,589 | 13.9 |
| paused | 0 | 51 | 215 | 289 | 1.7 |
| cut off | 0 | 28 | 155 | 191 | 1.2 |
| a gateway is killed | 0 | 18 | 142 | 219 | 1.1 |
| paused | 0 | 20 | 83 | 272 | 0.2 |
| cut off | **1** | 21 | 166 | | 0.1 |
| the leader is killed | 0 | 15 | 44 | 93 | 0.1 |
| cut off | 0 | 20 | 67 | 122 | 0.1 |
| 100,000 a second | 0 | 5.0 | 11 | 21 | |
| the same beside [the neighbour](../benchmarks/neighbour.py) | 0 | 11 | 64 | 137 | 0.2 |

The archives' faults, a paused leader and the loss of a site were not run there.

## What was traced

**A gateway that is cut off.** We had blamed its lookups of duplicates. But the 521 refusals of a run at 100,000 a second were `unavailable`, and they made the small brokers' p99. A client that seldom sends has not pinged the gateway since the cut, so it sends there, and is refused at once.
The Rust client now takes that request to the other gateways first, and the next run had no refusal. A request on a stream still gets the refusal. We have not traced the one above.

**An executor that returns** had seconds with a p99 of 320 to 520 ms just after it had loaded. It was given chunks, and other executors read from it, as soon as it was within 2 s of the rest, while it still had to hash its shard from nothing and fold what came meanwhile.
It now offers itself once that is done. On a busy machine at 200,000 a second, the gateways' slowest requests were then no slower in those seconds than in the others. No calm pair of runs shows the gain.

## What still stands in the way

- **A resolver that returns** once gave three seconds with a p99 of 0.9 to 1.6 s, beginning as it became healthy. Reads stayed quick, so the other resolver's thread was not stopped. An earlier run at 230,000 a second had no wait over 257 ms, and two on a busy machine ended before that moment.
  The cause is unknown. It was the preferred resolver, which takes the sending of chunks back while it is still cold, so look there first.
- **While an executor is down,** the slowest requests spend 20 to 50 ms with the executors, as one copy serves all reads of that shard.
- **A gateway's clients** take about three seconds to settle at the other one, with a p99 of 90 to 220 ms in each. That gateway then has the whole load.
- **Beside the neighbour** the leader changes about once a second. But elections are not the whole of it: on a busy machine the slowest requests lost 20 to 100 ms in the queue, the commit, the executors or the delivery alike. More patience was not tried.
- **The disk has no budget.** Where the log shared a busy disk with checkpoints, snapshots and other programs, commits took up to 630 ms, and leaders resigned.
- **Without a fault** the p99 at this rate is already about half the bound in the best seconds, since the nodes and the load take 23 of the 32 cores.
