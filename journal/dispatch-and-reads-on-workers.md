# Dispatch and reads leave the ordered thread

## The problem

The ordered thread may take 500 ns a transaction in all. At 998d44d5 reads took 689 and dispatch 444, and [the first step](reads-on-shards.md) had never been profiled.
When we did, on a crowded machine, the two were 29% of that thread, and not where we had expected:

| of the thread | |
|--:|---|
| 11% | queries of omnibus accounts. They outgrew their room on the shards, so they drained those, and were copied here. |
| 6% | pages of assets. Cloning a record counts one more user of its symbol, which is a cache miss. Encoding them took a quarter of the sockets' thread too. |
| 5% | cutting and filling chunks |
| 3% | queueing reads |

The floor is what must be decided in order: for a chunk its executors, and for a read its turn. That is a few µs for each 200 transactions, and under 1 µs for each of 10,000 reads a second, so about 25 ns a transaction at 1,200,000 a second.

## Reads

Once [the runners](../docs/internals/execution.md#runners-shards-and-leases) let a worker see the whole state after one transaction, any read that runs no rule became one function of the state. Dealing items out to shards went.

| how a read is paid for | verdict |
|---|---|
| A second try with all the room that a broker may have | Built first. Its deposit is more than a broker may spend at once, so accounts of 700 balances were read one at a time. A test caught that. |
| **A second try with the room that the accounts were seen to need** | The first try learns their widths for nothing. |
| A budget for each job, and the rest handed back | The first reader of a job wins until its share is gone, unless the job has a queue of its own. That is the deposits again, with more code. |

A resolver that was behind looked at every waiting read in every turn, just when it had least time. Readers now sleep until the transaction that they wait for.

## Dispatch

| option | verdict |
|---|---|
| The whole dispatcher on a lane | It is a state machine with timers and sockets, and its work for each chunk is small. |
| A job that looks through each batch with the catalog | Every chunk waits for one more phase of the state. |
| A filter of the assets with rules, on the ordered thread | Built first. It spares the catalog, but still took 41 ns: merely touching transactions that another core has decoded costs that. |
| **That filter, in the job that decodes** | The transactions are in its cache. The ordered thread sees the one in eight that is kept. |

The filter only grows, and only the ordered thread adds to it. A batch that was sifted before it grew is sifted again, so the result does not depend on timing.

Traces are now compared and clipped as bytes. Before, one honest difference had both lists decoded, and one encoded again.

## Measured

`benchmarks/resolver.py national PROGRAM --accounts 3000000 --cores 12 --rates 600000`, with one profile of the ordered thread for each, on a crowded machine.

| ns a transaction, at 600,000 a second | the thread | cutting and sending | learning costs | reads | capacity, /s |
|---|--:|--:|--:|--:|--:|
| 382d5ffe, the filter on that thread | 950 | 90 | 13 | 23 | 557,000 |
| 08380ed9, the filter in the decoding | 830 | 85 | 15 | 25 | 690,000 |

**The sieve gained almost nothing in dispatch,** and the other changes between those commits explain the rest. Its 41 ns went, but the scan had also been fetching the kept transactions into the cache.
Each of those now costs a chain of misses: itself, a group's members, the asset and its estimate. Sixteen are loaded together, which overlaps too little. We kept the sieve, since only with it can that chain leave the thread too.

So the two take about 125 ns, five times their floor. The first profile had fewer cores and a lower rate, so its shares cannot be set beside these. No other step was timed by itself.

`keelhaul attack` on four shared cores, once each for 6 s, beside 1,000 honest transactions a second. None of those was missed. Their p99, in ms:

| | none | decoy | two-faced | costly-groups | sleeper | large-reads |
|---|--:|--:|--:|--:|--:|--:|
| aacc7161 | 11 | 897 | 153 | 145 | 2,327 | 132 |
| 08380ed9 | 7 | 598 | 158 | 92 | 2,785 | 109 |

## What is left

- The cost of each kept transaction is still estimated on the ordered thread, which is three quarters of dispatch. The decoding job could list each kept call's asset and kind, so that this thread reads only the estimate.
- For a `settle` or a `capture` that thread reads each row once, to learn its asset. `depository` was not profiled.
- Dry runs and listings of instructions wait for the workers' writes, at most every 10 ms. On a worker they would hold up those writes for as long, since one call may take 12 ms.
- While reads are predicted, the forecast runs on the ordered thread, on the whole state.
- A page of 8,192 assets or 100,000 balances holds up the state's writes for about a millisecond.
