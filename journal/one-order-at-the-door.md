# One order at the door

## The problem

[Admission](late-rather-than-refused.md) was made for 200 brokers. Every 4 ms it placed each waiting broker anew, and once a request was overdue it priced every broker that it had ever seen.
Ten times a second it faded all their figures, and each `set_rule` had it decode all that waited. And 0.4 refused `market` at 500,000 a second, where 0.3 had not.

## The bound on calls

0.4 let a broker have 2,048 calls to rules in flight. That caps its rate at 2,048 for each round trip, and a round trip is longest just when the market opens. The largest broker then falls behind, and its queue looks like overload.
On real processes we saw its request wait 1.19 s at the gateway, for a cluster that then answered it in 22 ms.

| option | in the model, with a quarter of 500,000 a second from one broker, and results in 40 ms |
|---|---|
| a fixed 2,048 | It can carry only 51,000 of that broker's 125,000. |
| a fifth of its last second's calls | None refused, but 38% of them late. The bound grew too slowly. |
| **one more for each call that is answered while it uses half its bound, up to 8,192** | None late. It doubles in each round trip, as in TCP's slow start. |

**The cost:** a hostile rule's stall can be four times as long, if its caller has first earned the larger bound. We put honest load first. Only striking a slow entry from the log would remove this trade.

We ran `market` with light rules on nine cores, in a step from idle, with `cross_check` off and the nodes' folders in memory. The two programs differed only in that bound. These are p99s in ms, of three seeds.

| a second | fixed | earned |
|---|---|---|
| 200,000 | 115, 193, 102 | 88, 104, 118 |
| 250,000 | 385 in one run, and 118,000 and 327,000 refused in two | 149 in that run, and 237,000 and 400,000 refused in those |

The last two seeds were above what the cores then gave, and there the earned bound refused more. **We could not offer 500,000 on this machine,** so this is one cause that is shown, and there may be others.

## The queue

There were three orders: least in flight first, arrival once overdue, and a rule for a hog. A request moved between them as time passed, which is why all had to be visited. Now a request has one key: its arrival,
put back by the time that its broker's excess over its usual traffic would take. The key changes only when that broker does something. The totals that show overload are kept as they change, and usage fades by one shared logarithm.
Waiting brokers are sorted only at the moment when some are to be refused.

The first version passed 140 of the model's 143 tests. None of those was changed.

| we tried | what happened | now |
|---|---|---|
| one weight for the excess | At 1, the largest broker was late in a slow opening, and a flood still held the others up. Ignoring its first 20 or 40 ms made the flood worse. | It is 4 while overload is suspected. Otherwise it rises from 0.5 to 1 as calm is seen. |
| a weight of 2 after calm | The largest broker's refusal took 219 ms, over the 200 allowed. | |
| every new broker's first calls before anybody's second | We guessed that this was why moved brokers waited 127 ms. It changed nothing. A pause had been charged to one broker, whose price then put it last. | A surprising price just after a stall puts nobody back: 104 ms. |
| no special case for "most of the market is to blame" | Those who were spared kept a queue just short of overload, and 0.82 of the capacity was in time. | For a second after overload is found, 80 ms of queue is overload too, much as in CoDel. |
| refusing the largest user too, when anybody times out | It changed nothing. | Without a stall, nothing waits over a second. |
| taking out each exception in turn | Without the way round the window 4 tests failed, and without the overdraft 1. Without the doubt of guesses none did. | That one is gone. |

## What it costs

[The benchmark](../crates/roles/gateway/examples/gateway_costs.rs) runs the gateway's logic alone, with uneven brokers and one payment in each request. These are the ranges of three runs in turn, on a busy machine. The old figures were printed to whole microseconds,
and the new program also has cheaper bundles.

| brokers, and load | µs a request, [before](../experiments/overdue-and-hog/README.md) | after | p99.9 of turns in ms, before | after |
|---|---|---|---|---|
| 200, at 0.75 of the capacity | 1 to 2 | 0.5 to 0.8 | 0.17 to 0.49 | 0.12 to 0.16 |
| 3,000 | 1 to 2 | 0.8 to 0.9 | 0.34 to 0.73 | 0.14 to 0.20 |
| 60,000 | 2 to 4 | 0.9 to 1.4 | 7 to 11 | 0.27 to 0.31 |
| 3,000, at twice the capacity | 2 to 3 | 1.8 to 2.1 | 5 to 9 | 5 to 6 |
| 60,000 | 3 to 5 | 2.8 to 4.2 | 25 to 39 | 5 to 8 |

We estimate the floor at 0.25 µs: a reading of the clock, a decoding, an allocation and two cache misses. So this is about three times that. A request that finds nobody waiting touches no tree. One that waits still does, and overload gained little.
Admission has about as many lines as before, and 37 named constants in place of 42.

## On real processes

These are single runs on nine cores, which the load shared.

- **Overload.** Offered 100,000 a second of `market-heavy` with a retry, the venue confirmed 38,000, of which 0.94 were in time, and 0.85 in the first second. The p99 of refusals was 168 ms. The next second of light load had no refusal.
- **Five flooders** beside 20,000 a second got nobody refused in three runs, where the earlier program missed 4,457 in one. But the p99 was 0.28, 1.5 and 2.2 s, which misses the target of 100 ms. In the worst run, the one gateway's log that we read showed no wait over 0.74 s. We did not trace the rest.
- **`last-leg`, `chain` and `costly-groups`** got nobody refused, and left a p99 of 0.3, 1.7 and 1.5 s, with a busy disk. A request of 2,000 calls that turn slow cannot be told from an honest basket until it has run, so no order at the door mends that.

A cluster that stays far below its speed for the first quarter of a second still looks overloaded. So the limit on slow openings stays, and so do the known issues of a log 120 ms away and of an asset's first rule.
