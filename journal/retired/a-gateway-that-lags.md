# A gateway that lags

*The client now [sends a late request twice](../a-late-request-goes-twice.md) instead. The runs below are of version 0.1.*

## The problem

A run of the close on the reference cluster had a p99 of 60 ms, where 50 is the target, and no node was busy. One sequencer spent half of its time in fsync, so we first blamed the disks.
But it was a follower, and the gateways' own histograms told another story:

| | gateway 0 | 1 | 2 | 3 |
|---|---|---|---|---|
| transactions that took over 30 ms there | 0.24% | **11.27%** | 0.47% | 0.35% |
| time that its machine lost to other tenants | 0% | **34%** | 0% | 1% |

It stalled for up to 22 ms at a time. That is far from the 70 ms of silence at which clients left. And gateways [compared](which-resolver-works.md#the-other-roles) their *quickest* round trip with
another's slowest, so that hiccups moved nobody, and this was all hiccups. One gateway in four is plenty to set the slowest 1%.

## The choice

The client already pings every gateway every 15 ms. It now times the answers, and for 10 s avoids one whose mean is well above the middle one's.

- **The client judges,** as it sees the whole way to a gateway, and has the others to compare.
- **Pings, and not results,** which under overload are late everywhere.
- **The middle one, and not the best,** and never more than half of them. Or all the load would chase whichever gateway is idle.
- **Streams move by resending,** as after a failure, so there is no new way to lose or double a request.

We built this one design. It first matched answers to pings by their order, but a gateway may answer several at once. So a ping now carries a `ping_id`.

## The numbers

The crowded machine had calmed down before the code was ready. So we stopped one gateway of four for 5 to 25 ms at a time, a third of the time in all. `close` at 80,000 for 10 s, alternately:

| p99 in ms | old client | leaving at 1.5 times the middle one, and 2 ms |
|---|---|---|
| no fault (12 s) | 30.3, 28.4, 31.0 | 26.5, 27.8, 28.2 |
| one gateway stutters | 43.3, 50.4, 43.3 | 38.1, 32.5, 41.0 |

In two runs it moved within 2 s, and the seconds after that had 25 to 40 ms. **In the third it never moved.** The threshold was too high, so it is now 1.25 times and 1 ms.
That was measured only on one machine, with two gateways, alternately and three times each:

    benchmarks/faults.py target/release/keelhaul slow gateway starve:20 starve:8 none --seconds 10

| p99 of the last four seconds, in ms | `e485398` | `c3ad3c7` |
|---|---|---|
| stopped for 18 ms in 20 | 61 to 90 | 9 to 24 |
| stopped for 7.2 ms in 8 | 30 to 37 | 8 to 15 |
| no fault | 10 to 26 | 11 to 23 |

Since [gateways stopped comparing themselves](../routing-round-a-broken-link.md), the client adds each gateway's round trip to the leader to its own, pings every
10 ms, and leaves a silent gateway after 25.

## What it costs

A lag that goes with the load could move streams every 10 s, and each move sends what was in flight twice. Only the Rust client does this.
It does nothing for a crowded leader or resolver, and [one later run of the close in four](../first-measurements.md#the-close-t1) still had 51 ms.
