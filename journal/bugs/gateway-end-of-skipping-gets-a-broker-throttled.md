# When its loops are no longer skipped, an honest broker stalls the venue and is throttled

**Found by** an independent test of admission on real processes, by a model. A rule always cost 1,900,000, and after 8 s a broker's quantities stopped repeating. Others' payments waited 0.7 to 3.4 s, and the broker was struck and throttled for 100 s.

**Cause.** A gateway prices calls by their measured time, which is about 1 µs while [their loops are skipped](../skipping-loops.md). So the broker earns 16,384 calls in flight, and they all miss at once.

**Still open.** [The attempt](../../experiments/unskipped-time/README.md) has resolvers report what a request's cost would take the executors, and bounds a broker's calls in flight by that. It passed in the gateway's model. On real processes with six cores the broker was struck in every run:

| the bound | runs | transactions struck |
|---|--:|--:|
| none | 1 | 14,000 |
| 250 ms of all executors' threads, at each gateway | 1 | 16,000 |
| the same, shared by the gateways | 2 | 10,000 and 6,000 |
| 500 ms, shared, of the cores that executors surely have | 1 | 4,000 |

**A wrong guess:** that threads are cores. Executors on one machine each count all of its cores, and a resolver does not know which share one.

**What stands in the way.** By their cost, 4,000 such calls should take about 0.3 s, yet a payment waited 0.77 s. We suspect that chunks which were sized for skipped calls come late, and are run again elsewhere. That was not measured.
A bound that is three times tighter would leave a broker under 1,000 calls at a gateway in [the closing surge](../what-holds-a-surge.md), by calculation, and might get that refused. None of these bounds was run at full size.

**Test.** [The script](../../tests/known-bugs/gateway-end-of-skipping-gets-a-broker-throttled.py), which is expected to fail.
