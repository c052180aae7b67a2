# An honest yardstick

Version 0.2 met its targets on `close`, and refused a large part of honest markets that version 0.1 had served whole. The benchmark could not show it.
Its 200 brokers were equal, its transactions evenly spaced, its one rule was pure arithmetic with a tight `cost_max`, and all brokers shared one connection to each gateway.
Each of these hid a defence that was tuned against it. So the benchmark was mended before anything else: [the workloads](../docs/internals/workloads.md#as-brokers-really-send-it)
`market`, `market-heavy` and `random`, connections for each broker, plain calls, and one command that compares versions.

## Version 0.2 fails it

In [one run each](../benchmarks/results/front/targets.txt) on a quiet machine, version 0.2 missed about 240,000 of 480,000 transactions of `market` at 40,000 and then 80,000 a second, and over
330,000 of them when they came as plain calls. At 0.8 of the new version's capacity it missed 60% of `market`, 43% of `market-heavy` and 65% of the first seed of `random`. The new version missed none of these.
On a busy machine, and at only 5,000 a second, 0.2 refused a sixth of `market` in sessions.

## Choices

**A broker's size is its range of accounts.** The other way was to keep equal ranges and draw the broker first. That would have let all workloads share a cluster,
but it changes how active the busiest clients are, and so how often transactions conflict. With uneven ranges `market` differs from `close` only where it is meant to.
The older workloads still give the same bytes as in 0.2.

**Costs are scaled by how the bonds are traded.** The most popular of 2,000 bonds has an eighth of the trades, so with costs drawn independently the mean call would
depend on a few draws, and capacity would change with the seed. The generator samples 50,000 trades and bisects for the scale. Counted by the interpreter on seed 5,
3,000 calls of `market` took 10,601 to 3,127,457 instructions and 206,532 on average, and 400 calls of `market-heavy` took 18,676 to 3,660,132 and 1,976,097 on average. A test repeats that count.

**The threads that make traffic run no sockets.** In 0.2 one thread did both, which was cheapest with one connection. With 400 connections a thread that is busy
writing would send late, and under overload it would send less. Now it sleeps until the tick and hands requests over, and a backlog in the load's own connections shows as waiting time.

**Plain calls use ordinary libraries,** reqwest and tonic with their default pools, and typed transactions. A leaner client would have been cheaper to run, but it is
exactly the ordinary pool, which opens a connection for every call that finds none idle, that turns a short pause into thousands of connections.

**A plain call is not split.** The Rust client splits a request that is `too_large`, but a generated client does not, so there it counts as refused.

**Retries are bounded.** A client that retries for ever has a backlog that grows without end in any overload, and then nothing can be on time, whatever the venue does.
The overload trials send each request three times at most.

## A mistake that it found in itself

`bench --check` assumed that a request lies in one stretch of the log. Version 0.2 splits a basket of costly calls, and the check then reported a wrong answer where there was none.
No earlier workload had a request that was split. Each stretch now has its own receipt.

## What `random` draws

| drawn | from |
|---|---|
| brokers | 3 to 200, of which the largest has up to half of all the traffic |
| a bond and a rule that only the largest broker uses | half of the markets |
| the mean call | 20,000 to 2,000,000 instructions, with any mix of the four rules |
| bonds at the default `cost_max` | none to all |
| bonds whose rule reads the market maker's exact holding | up to 20% |
| trades in a group | 2 to 16 |
| transactions in baskets | up to 25%, in baskets of up to 1,000 |
| a burst in every second | up to 50 ms, at up to three times the rate |
| transactions that open and fund 20 new accounts | up to 0.1% |
| transactions that change a bond's rule, one in four of them to a new module | up to 0.02% |
