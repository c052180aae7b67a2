# One way to do each thing

**The problem.** Version 0.2 had nearly twice the code of 0.1, and much of the growth was second ways to do something that had a first. "Ask, wait, try the next peer" was written about a dozen times.
Version 0.3 was to end smaller than 0.2, with all its new work in it, and without packing lines or dropping promises.

**It did not.** It has 65,049 lines, where 0.2 had 62,435. The numeric constants went from 757 to 724, and the assertions from 75 to 133. [The table](#before-and-after) gives each crate.

This entry is about the search across crates. The roles' own redesigns have entries of their own, such as [Admission by measurement](admission-by-measurement.md) and [One way to mend](one-way-to-mend.md).

## What was merged

| before | now | lines |
|---|---|---|
| three ways to turn to the next peer, and counters written by hand | [`ReplicaClient`](../crates/core/protocol/src/replica_client.rs) | −39 |
| two HTTP clients for the base ledger, two sets of options for a cluster, tables of enums' names, and helpers that commands repeated | one of each, with the names derived by `strum` | −424 |
| two lookups that read the past from an archive | `Lookup::Entries` | −104 |
| two rigs that measured an archive and the log alone | [the benchmarks](../docs/benchmarking.md) of a whole cluster | −344 |
| six pieces of script that started a cluster, and two that dealt faults | `benchmarks/venue.py` and `benchmarks/faults.py` | not product |

Posters, the referee, executors, a loading resolver and the archives now all ask through `ReplicaClient`. The rest solve another problem, and were left.
A gateway and a client have many requests out at once, and hedge them. A proposer and a subscriber must find the leader. A resolver that copies blocks chooses its source by what each says that it holds, and a replica that repairs its log needs an answer from every peer.

Every simulated turn now ends with the node's `check_invariants`, and [long simulations](../docs/testing.md) are built with overflow checks.

## What was looked for, and was not there

We expected to find 2,500 lines this way, and found a third of that.

- **Dead code.** A scan for public items that no product code names found about a dozen, most of them there for the simulation.
- **Copied code.** A search for similar functions found only pairs that share a shape, such as two commands' `run`.
- **Code for old formats.** There was none to delete, as 0.3 refuses the folders of 0.2.
- **Harnesses that repeat each other.** The simulation, `keelhaul chaos` and the black-box check deal similar faults. But the first replays from a seed, the second runs real processes, and the third shares no code with the product.
  The first two already share their checker.

So what is left is mostly features, each written once. The product will shrink further only by dropping one, or by a new design for it.

## What could have gone, and stayed

**The thread for sockets** would have saved about 330 lines, as every role can also work its sockets itself. We ran both ways alternately, three times for 6 s each, with TLS and 300,000 accounts, on 16 cores of a machine with a load of 72.

| | with the thread | without |
|---|---|---|
| `plain` at capacity, millions a second | 1.77, 1.91, 1.86 | 1.67, 1.62, 1.96 |
| the resolver's own thread in those runs, µs a transaction | 0.47 to 0.48 | 0.53 to 0.63 |
| `market` at 80,000 a second: both resolvers, µs a transaction | 15.9 to 18.8 | 14.0 to 14.7 |
| the same: all archives | 9.0 to 10.3 | 8.3 to 9.1 |

The thread costs processor time at an ordinary rate, and the waits did not differ by more than their noise. But it takes a tenth to a quarter off the one thread that limits the highest rate, so it stayed, on machines with more than four cores.

**The poster's second thread** checks each frame before it is posted. Without it [a backlog drains](posting.md#measured-again-and-a-second-thread) at 87,000 transactions a second, where it now does at 120,000 to 185,000.

## Before and after

This is the output of `tools/code-size 403672b c8b4d0a`. The first commit is version 0.2.

| crate | lines before | after | change | constants before | after | assertions before | after |
|---|---:|---:|---:|---:|---:|---:|---:|
| cli | 2,868 | 3,210 | +342 | 23 | 24 | 0 | 0 |
| core/clearing | 2,945 | 2,921 | -24 | 20 | 20 | 2 | 2 |
| core/codec | 1,287 | 1,287 | +0 | 39 | 39 | 2 | 2 |
| core/engine | 2,313 | 1,352 | -961 | 16 | 10 | 2 | 2 |
| core/ledger-format | 640 | 640 | +0 | 9 | 9 | 4 | 4 |
| core/protocol | 2,494 | 2,819 | +325 | 11 | 14 | 1 | 1 |
| core/public-types | 253 | 317 | +64 | 4 | 6 | 0 | 0 |
| core/rule-engine | 2,648 | 2,468 | -180 | 25 | 17 | 1 | 1 |
| core/rules | 512 | 512 | +0 | 14 | 14 | 0 | 0 |
| core/sequencing | 712 | 1,000 | +288 | 8 | 12 | 4 | 4 |
| core/speculation | 182 | 136 | -46 | 3 | 4 | 0 | 0 |
| core/state | 1,872 | 1,767 | -105 | 18 | 15 | 7 | 7 |
| core/timing | 321 | 331 | +10 | 24 | 28 | 11 | 11 |
| ledger/audit | 2,014 | 1,839 | -175 | 8 | 8 | 1 | 5 |
| ledger/base-ledger | 1,436 | 1,462 | +26 | 24 | 24 | 3 | 9 |
| platform/disk | 787 | 1,075 | +288 | 3 | 7 | 1 | 2 |
| platform/http-server | 1,164 | 1,381 | +217 | 17 | 23 | 2 | 1 |
| platform/replicated-log | 3,002 | 3,516 | +514 | 24 | 23 | 9 | 9 |
| platform/runtime | 2,076 | 2,118 | +42 | 27 | 27 | 1 | 1 |
| platform/snapshot | 328 | 314 | -14 | 6 | 6 | 2 | 1 |
| platform/store | 565 | 986 | +421 | 2 | 7 | 0 | 1 |
| roles/archive | 6,448 | 5,872 | -576 | 75 | 62 | 7 | 13 |
| roles/executor | 1,339 | 1,267 | -72 | 22 | 20 | 0 | 8 |
| roles/gateway | 4,789 | 4,349 | -440 | 90 | 66 | 0 | 12 |
| roles/history | 3,381 | 3,675 | +294 | 33 | 32 | 7 | 8 |
| roles/poster | 829 | 846 | +17 | 8 | 8 | 0 | 4 |
| roles/resolver | 4,938 | 5,034 | +96 | 76 | 71 | 3 | 15 |
| roles/sequencer | 583 | 987 | +404 | 3 | 8 | 1 | 6 |
| sdk/api-types | 344 | 465 | +121 | 2 | 2 | 0 | 0 |
| sdk/client | 1,796 | 2,249 | +453 | 33 | 31 | 0 | 0 |
| sdk/manifest | 72 | 69 | -3 | 0 | 0 | 0 | 0 |
| server/api-server | 4,393 | 4,075 | -318 | 61 | 55 | 3 | 2 |
| server/node | 3,104 | 3,066 | -38 | 29 | 28 | 1 | 0 |
| server/recovery | 0 | 1,644 | +1,644 | 0 | 4 | 0 | 2 |
| **all** | 62,435 | 65,049 | +2,614 | 757 | 724 | 75 | 133 |
| without tests, examples and benchmarks | 59,962 | 63,019 | +3,057 | 757 | 724 | 75 | 133 |
