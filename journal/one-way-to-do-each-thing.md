# One way to do each thing

**The problem.** Version 0.2 had nearly twice the code of 0.1, and much of the growth was second ways to do something that had a first. "Ask, wait, try the next peer" was written about a dozen times.
Version 0.3 was to end smaller than 0.2, with all its new work in it, and without packing lines or dropping promises.

**It did not.** It has 64,780 lines, where 0.2 had 62,435. Without tests, examples and benchmarks it has 62,908, where 0.2 had 59,962. The numeric constants went from 757 to 755, and the assertions from 75 to 133. [The table](#before-and-after) gives each crate.

This entry is about the search across crates. The roles' own redesigns have entries of their own, such as [Admission by measurement](admission-by-measurement.md) and [One way to mend](one-way-to-mend.md).

## What was merged

| before | now | lines |
|---|---|---|
| three ways to turn to the next peer, and counters written by hand | [`ReplicaClient`](../crates/core/protocol/src/replica_client.rs) | −39 |
| two HTTP clients for the base ledger, two sets of options for a cluster, tables of enums' names, and helpers that commands repeated | one of each, with the names derived by `strum` | −424 |
| two lookups that read the past from an archive | `Lookup::Entries` | −104 |
| two rigs that measured an archive and the log alone | [the benchmarks](../docs/internals/benchmarking.md) of a whole cluster | −344 |
| a reader and a writer of JSON that each listed every operation's fields | [one table](../crates/core/clearing/src/operations/mod.rs) | −175 |
| `Display`, `From` and locks written by hand, several kinds of command to the transport, and an HTTP client for probing nodes | `derive_more`, `parking_lot`, one command, and `reqwest` | −289 |
| constructors that spelled out every default, and a `match` to unwrap each kind of reply | `smart-default` and `derive_more` | −228 |
| a limiter of the log in each of 15 types, and settings whose defaults stood apart from their fields | [`log_limited!`](../crates/core/timing/src/log_limiter.rs), and a default beside each field | −243 |
| three copies of taking a leg back, and a list of flights that forwarded every call | one of each | −52 |
| two ways to start a job, three broadcasts, four ways to pass over a missing file, five wordings of a fork, and the historian's sizes handed through eight files | one of each, and sizes that follow from the store | −69 |
| six pieces of script that started a cluster, and two that dealt faults | `benchmarks/venue.py` and `benchmarks/faults.py` | not product |

The table of operations has a price. Reading a transaction of `plain` from JSON takes about 300 ns, where it took 245 ns. Each figure is the best of eight runs on a busy machine, in a build without link-time optimization.
Fields are now found by name in a short list, and inlining that search changed nothing. Movements sent over gRPC do not pay it.

Posters, the referee, executors, a loading resolver and the archives now all ask through `ReplicaClient`. The rest solve another problem, and were left.
A gateway and a client have many requests out at once, and hedge them. A proposer and a subscriber must find the leader. A resolver that copies blocks chooses its source by what each says that it holds, and a replica that repairs its log needs an answer from every peer.

Three more duplicates went with redesigns of their own. The read predictor and lookahead share [one forecast](one-forecast.md). The resolver no longer asks how the engine is working, as [the engine has one way](one-core-executes.md).
And the historians no longer agree among themselves on where a file ends, since [the log says so](tables-that-prove-themselves.md).

## Assertions

Every simulated turn now ends with the node's `check_invariants`, which every role has, and [long simulations](../docs/internals/testing.md) are built with overflow checks.

The engine's swarm test missed some of the eight planted bugs that lie in the engine, though direct tests caught them. Its rules never asked for a coupon or a frequency, and no executor was ever wrong about a field that is set for good.
Its groups also seldom moved an asset before they had to wait for a rule. Each seed now draws all three, and the usual 200 seeds catch all eight. The hardest to find took 103 seeds.

## What was looked for, and was not there

We expected to find 2,500 lines this way, and the first search found a third of that. A second search read most of the product, and took out 987 more. That is under 2% of what it read.
The fixes that were made meanwhile put most of that back. A third search, by a reader who was new to the code, covered most of it again and took out only 69 lines.

- **Dead code.** A scan for public items that no product code names found about a dozen, most of them there for the simulation.
  We also compared the functions of each library with those that the linker keeps in an unoptimized program, which shows every unused one that is neither generic nor inlined.
  Apart from derived and generated code it found about twenty: the simulated disk's faults and counters, the Rust client's calls for brokers, and handles for tests. Only one served nothing but its own test, and it went.
- **Copied code.** A search for similar functions found only pairs that share a shape, such as two commands' `run`. The longest run of tokens that occurs twice covers 18 lines, which forward a trait's methods.
- **Code for old formats.** There was none to delete, as 0.3 refuses the folders of 0.2.
- **Harnesses that repeat each other.** The simulation, `keelhaul chaos` and the black-box check deal similar faults. But the first replays from a seed, the second runs real processes, and the third shares no code with the product.
  The first two already share their checker. The rigs of the roles' tests that need a network all run on the simulation's one `World`.
  The benchmarks that deal faults start their clusters through `venue.py`, except for `attacks.sh`, which has 14 lines.
- **Commands and endpoints that nobody asked for.** Nearly every one is in the interface or was asked for by name.
- **Mechanisms that only look alike.** The log and the archive each write on another thread. But the log keeps every kind of change in order on one handle, while the archive queues only appends, and reads around them.
  To share one queue would save about 45 lines, at a risk to both paths that make data durable.
  Ten maps hold what each node last said, and when. A type for them would be about as long as what it saved.
- **Metrics that nothing reads.** Nearly forty are named by no alert, document, test or benchmark. They were left, since they are how a slow or failing node is understood.

So what is left is mostly features, each written once. The product will shrink further only by dropping one, or by a new design for it.

## What could have gone, and stayed

**The thread for sockets** would have saved about 330 lines, as every role can also work its sockets itself. We ran both ways alternately, three times for 6 s each, with TLS and 300,000 accounts, on 16 cores of a machine with a load of 72.

| | with the thread | without |
|---|---|---|
| `plain` at capacity, millions a second | 1.77, 1.91, 1.86 | 1.67, 1.62, 1.96 |
| the resolver's own thread in those runs, µs a transaction | 0.47 to 0.48 | 0.53 to 0.63 |
| `market` at 80,000 a second: both resolvers, µs a transaction | 15.9 to 18.8 | 14.0 to 14.7 |
| the same: all archives | 9.0 to 10.3 | 8.3 to 9.1 |

The thread costs processor time at an ordinary rate, and the waits did not differ by more than their noise. But it takes a tenth to a quarter off the one thread that limits the highest rate, so it stayed, on machines with more than four cores. It now works only while its role is busy.

**The poster's second thread** checks each frame before it is posted. Without it [a backlog drains](posting.md#measured-again-and-a-second-thread) at 87,000 transactions a second, where it now does at 120,000 to 185,000.

**These would have saved more, but each is promised or measured to pay.** We did not build the product without them. Even all of them together would not close the gap.

| what | lines, about | why it stayed |
|---|---:|---|
| the interpreter of rules, in favour of a library's | 650 | It [bounds a rule's time](slowest-rule.md), runs what Wasmtime refuses, and is the only check on the meter that shares nothing with it. |
| the meter, in favour of Wasmtime's fuel | 310 | Fuel cannot enforce the exact limits, and [made a branchy loop twice as slow](running-rules.md#calls). |
| the index of brokers | 255 | A quiet broker's feed would [read all history](the-feed.md). |
| lookahead | 230 | `storm` would be [held to one core](one-forecast.md). |
| the API's call `GetState` | 160 | `keelhaul export balances` needs it. |

## Before and after

This is the output of `tools/code-size 403672b 822b0ff5`. The first commit is version 0.2.

| crate | lines before | after | change | constants before | after | assertions before | after |
|---|---:|---:|---:|---:|---:|---:|---:|
| cli | 2,868 | 3,170 | +302 | 23 | 24 | 0 | 0 |
| core/clearing | 2,945 | 2,743 | -202 | 20 | 19 | 2 | 3 |
| core/codec | 1,287 | 1,276 | -11 | 39 | 39 | 2 | 2 |
| core/engine | 2,313 | 1,372 | -941 | 16 | 11 | 2 | 2 |
| core/ledger-format | 640 | 623 | -17 | 9 | 9 | 4 | 4 |
| core/protocol | 2,494 | 2,809 | +315 | 11 | 14 | 1 | 1 |
| core/public-types | 253 | 321 | +68 | 4 | 6 | 0 | 0 |
| core/rule-engine | 2,648 | 2,442 | -206 | 25 | 17 | 1 | 1 |
| core/rules | 512 | 512 | +0 | 14 | 14 | 0 | 0 |
| core/sequencing | 712 | 1,032 | +320 | 8 | 12 | 4 | 4 |
| core/speculation | 182 | 136 | -46 | 3 | 4 | 0 | 0 |
| core/state | 1,872 | 1,735 | -137 | 18 | 15 | 7 | 5 |
| core/timing | 321 | 341 | +20 | 24 | 28 | 11 | 11 |
| ledger/audit | 2,014 | 1,821 | -193 | 8 | 8 | 1 | 5 |
| ledger/base-ledger | 1,436 | 1,436 | +0 | 24 | 24 | 3 | 9 |
| platform/disk | 787 | 1,048 | +261 | 3 | 7 | 1 | 2 |
| platform/http-server | 1,164 | 1,502 | +338 | 17 | 28 | 2 | 1 |
| platform/replicated-log | 3,002 | 3,590 | +588 | 24 | 24 | 9 | 9 |
| platform/runtime | 2,076 | 1,992 | -84 | 27 | 28 | 1 | 1 |
| platform/snapshot | 328 | 314 | -14 | 6 | 6 | 2 | 1 |
| platform/store | 565 | 956 | +391 | 2 | 7 | 0 | 1 |
| roles/archive | 6,448 | 6,029 | -419 | 75 | 63 | 7 | 13 |
| roles/executor | 1,339 | 1,300 | -39 | 22 | 21 | 0 | 8 |
| roles/gateway | 4,789 | 4,461 | -328 | 90 | 72 | 0 | 12 |
| roles/history | 3,381 | 3,444 | +63 | 33 | 33 | 7 | 8 |
| roles/poster | 829 | 826 | -3 | 8 | 8 | 0 | 4 |
| roles/resolver | 4,938 | 5,072 | +134 | 76 | 80 | 3 | 15 |
| roles/sequencer | 583 | 996 | +413 | 3 | 9 | 1 | 6 |
| sdk/api-types | 344 | 465 | +121 | 2 | 2 | 0 | 0 |
| sdk/client | 1,796 | 2,198 | +402 | 33 | 28 | 0 | 0 |
| sdk/manifest | 72 | 69 | -3 | 0 | 0 | 0 | 0 |
| server/api-server | 4,393 | 4,082 | -311 | 61 | 59 | 3 | 3 |
| server/node | 3,104 | 3,079 | -25 | 29 | 32 | 1 | 0 |
| server/recovery | 0 | 1,588 | +1,588 | 0 | 4 | 0 | 2 |
| **all** | 62,435 | 64,780 | +2,345 | 757 | 755 | 75 | 133 |
| without tests, examples and benchmarks | 59,962 | 62,908 | +2,946 | 757 | 755 | 75 | 133 |
