# The figures of the release

[The earlier runs](measuring-0.5.md) left out overload, attackers, level 2 and the peers. These runs add them. [Performance](../docs/performance.md) has the verdicts, and this entry has the choices and what we could not explain.

## Groups of cores for machines

An executor now takes up to eight cores, so on one machine an overload starves the gateways and the load that are meant to be measured. `steps.py` therefore pins groups of nodes, and keeps other cores for the load.
A node counts its cores when it starts, so it must start on as many as it will have. The groups share memory and a disk, and have no delay between them. That flatters every system's latency.

For overload we made the venue small: two executors of one core under `market-heavy`. One machine can then offer ten times its capacity, with retries. More than the capacity is often confirmed, probably because admission favours cheap transactions.

## What is worse than before

| | earlier | 0.5 | where the time went, in µs a transaction |
|---|---|---|---|
| `plain` at 1,000,000 a second: p99, ms | 33 to 41 in 0.4 | 71 to 82 | archives 7.2 to 9.4 against 5, and the resolver's thread 0.9 against 0.8, so that it is nine tenths full |
| `market` at 80,000: µs | 101 to 106 in 0.4 | 113 to 118 | gateways 34 against 24, and archives 32 against 22 |
| cash transfers on twelve cores: the highest rate | 2,000,000 in 0.1 | 1,500,000 | not measured; each version made its own load |
| the others' p99 under `last-leg`, ms | 133 to 158 in 0.4 | 232 to 303 | not measured; only 0.5 ran each rule twice |

Level 1 was to slow down by 3% at most. `plain` costs what it did, `market` 7 to 17% more, and `chain` is 1 to 6% slower. That is the sum of all changes, as no build differs by level 2 alone.

Honest brokers were refused in four of ten attacks with a slow rule or costly groups. After a broker's calls in flight were bounded again, it was five of nine, so that bound is not the cure.
Most of the other stalls came near a second, the longest that a request waits at a gateway. We guess that these passed it. Version 0.4 refused nobody under costly groups, and did not get through `sleeper` before we stopped it.

## Wrong guesses

- We took the collapse over HTTP/1.1 at ten times the capacity for a regression, as 0.4 kept 0.67 to 0.96 in time. But its capacity was lower, so it was offered about 60,000 a second, against 85,000. At 65,000, version 0.5 keeps 0.93 to 1.02. We did not match the rates for gRPC.
- We ended a peer's turn at its first p99 over 200 ms, which stopped TigerBeetle at 40,000 a second. Its first step after the set-up had such a tail in all five runs, and 80,000 was then carried. A turn now ends when the system falls behind.
- The first run of the clerks had a p99 of 227 ms. So nearly did the load alone, at 207, for the host was taking three cores' worth of time. The raw results give that stolen time where it was large.
- We expected an instructed trade to cost [nearly three plain ones](clerks.md#what-an-instructed-trade-costs). Counted as two transactions, at 25,000 trades a second, it costs 1.4. Much of the time at that rate does not grow with the load, so expect more near the capacity. At 40,000, on a busy host, the clerk fell a quarter behind.

## Not done

We took no profiles. Version 0.4 was not run on the large book again, as it needs over seven minutes to anchor it. The clerks had one quiet run, and checking with `overflow` one on a busy host, in which 1.2% of the load was refused.
TigerBeetle ran only beside other work, on a shared disk, which probably costs it more than the others. The peers' balances were not checked, though TigerBeetle reported success for each transfer that it answered.
