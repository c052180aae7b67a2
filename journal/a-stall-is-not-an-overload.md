# A stall is not an overload

**The problem.** Nodes and sites that returned under load had tens of thousands of honest transactions refused. In one such run a gateway refused at a backlog of 10 ms, against a limit of 8.
The limit followed the measured rate, which a slow commit lowers. We built the suspected causes into the gateway's model of the cluster, and found two.

- **Only steady brokers were excused.** Whoever opened, or came from another gateway, had no usual traffic there, and so was to blame for any slow spell.
- **Slow commits made admission starve the cluster.** The window is the rate times about 100 ms, and the rate is the window over the wait. With waits of 300 ms each round trip shrinks both, until steady brokers time out in the queue.

## The design

A gateway remembers the most work that the whole cluster has done while calm: its *proven rate*. A full cluster does more than that, and a slow one less.

- **The shortfall.** What the cluster has left undone against that rate is added to the limit of the backlog. It shrinks as the cluster catches up, and is forgotten with the rate once a request times out with no stall.
- **Room for slow commits.** What awaits its commit delays no execution. So requests that have waited 140 ms, and are not a broker's excess, may pass the window by the proven rate times the latest commit's time.

## What each gains

These are [tests of the model](../crates/roles/gateway/tests/gateway/slow_spells.rs), in simulated time, with one seed. Each cell has the transactions refused, and the longest wait in ms.

| | before | the shortfall alone | the room alone | both |
|---|---|---|---|---|
| a market opens again at 80,000/s, and the cluster does half for 400 ms | 14,854; 241 | 0; 273 | 14,854; 241 | 0; 273 |
| half of 150,000/s changes gateway, and the cluster does 40,000 for 600 ms | 53,120; 498 | 0; 600 | 53,408; 500 | 0; 604 |
| a steady 100,000/s, and commits grow to 300 ms | 0; 1,486 | 0; 1,486 | 0; 818 | 0; 822 |
| the same, to 700 ms | 224,570; 1,892 | 224,570; 1,892 | 0; 1,243 | 0; 1,243 |

The tests of overload and of shares pass unchanged. A flooder who strikes during a slow spell is refused within 200 ms, and nobody else is.

Our first shortfall counted work that nobody had offered. After slow commits in a quiet market, a true overload's refusals then took 873 ms. Now it is at most what is outstanding, and they take 137 ms.

## What it does not do

- **A gateway's first opening** has no proof to go by. It [still looks like an overload](stalls-and-overloads-that-remain.md#a-slow-opening), which must be refused within 200 ms.
- **A request still times out after about a second in the queue.** A cluster that has lost its speed for good first refuses then, and at once afterwards, as before.
- **Slow machines that raise the prices** make the cluster look busy, and not slow. Only steady brokers are excused then, so the refusals on shared cores are not shown to be gone.
- **The few refusals as a gateway returns** from being cut off did not show in the model, in four loads, with the change or without it. Their cause is still unknown.

None of this was measured on real processes at the peak.
