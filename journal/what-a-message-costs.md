# What a message costs

**The problem.** In [the burst](the-first-shards-timed.md) the gateways took 17 µs a transaction and the load 19, together 40% of the machine. One thread of each gateway ran its state machine beside a quarter of its connections, and would fill at 400,000 a second.

Every figure here is from one virtual machine of 32 AMD EPYC cores, on which other builds and venues ran, with a load average of 50 to 300. Waits say nothing, and the same program's processor time differed by a third from one run to the next.
So most comparisons are *paired*: one venue with 3,000 brokers has a gateway of each kind, and two loads, one of each kind, offer it 50,000 a second each at the same time. Two like loads then agree within 3%. So do the gateways in *split* pairs, where each load uses only one of them. In the others the largest broker lives at one, and their figures are rough. No pair was checked against serial execution.

## The unit is a message

The burst's 3,000 brokers send 50,000 messages a second while the venue is slow, and by our estimate 85,000 when it keeps up. Most come from brokers that are too small to have two transactions in 3 ms, so no lingering can join them.
A message and its answer cost a gateway about 55 µs, and a client 45. A transaction more in the same message costs one or two.

| of a gateway's serving threads | at the start, % |
|---|--:|
| the kernel: one `recv`, one `send`, and on loopback the other end's receipt | 23 |
| waking other threads, and being woken | 9 to 15 |
| TLS | 5 |
| h2 | 9 |
| tokio's tasks, channels and timers, and our futures around them | 20 |
| allocation and copies | 10 |
| the port's turns and budgets | 7 |
| the API, decoding and checks, and the feeds | 15 |

No function has over 4%, and the largest are all first touches of some allocation. A connection is next used tens of milliseconds later, when none of it is in any cache, and a chain of misses took 450 ns each on this machine. We counted about 37 allocations that a message visits, most of them on both its ways.

**The least that it could cost** is the kernel's part, TLS and decoding: about 25 µs here, or 45% of what it does. So a gateway is now a little over twice its floor, and most of the rest is inside h2 and tokio.

## What each change gained

| change | gain | measured by |
|---|---|---|
| The state machine has its own thread, on over four cores. | The busiest thread fell from 2.37 to 1.47 µs a transaction. [All threads together take more](#threads). | one burst each |
| The client drives h2 itself. One task works all its sessions, from one mailbox, and sleeps until a request is late where it woke every 10 ms. | 47 to 36 µs a message, and 18.2 to 14.6 a transaction, with fewer pings | two pairs, and a split one |
| A gateway's session visits a quarter fewer allocations: a lone message skips the buffers, its key is looked up only when the keys change, and messages and answers wake different tasks. | about 6%. With fewer pings, that just pays for the extra thread: 22.6 µs a transaction before and after. | one pair, and a split one |
| A quiet client pings every 2.5 s, and a late request first asks only the other gateways. | 3% fewer messages | one pair |
| A query's balances are encoded in one pass, and decoded into a list before their map is built. | the load no longer shows the 3.3% that it spent on map entries | two bursts' profiles |
| A page of assets is decoded off the serving threads, a connection gives way after 128 KiB, and a lone slice goes by `send`. | not measured | |
| Threads nap for half a bundle's period, up to 1 ms, where they napped for 250 µs. | 3%, for 0.3 ms of a median of 16 | one split pair |

Three bursts of 15 s, in µs a transaction. Other roles changed between them too, and the feeds left the gateways before the last. Only that one was checked, and its 12,193,759 transactions equal serial execution.

| with | refused | median, ms | gateways | their busiest thread | load |
|---|--:|--:|--:|--:|--:|
| the first two rows | 15% | 224 | 16.1 | 1.47 | 14.7 |
| the first five | 0 | 65 | 14.0 | 1.24 | 12.2 |
| all, at 263fc7ab | 0 | 84 | 12.7 | 1.29 | 12.6 |

**These flatter the gateways,** since clients linger while a venue is slow. On a quiet machine e3585f49, which has the first two rows, had a median of 26 ms, and its gateways took 20.1 µs.

A message of the old client passed through the driver, a link's task, hyper's task for the request's body, and two for the connection. To leave tonic's channel meant doing TLS, the proxy's tunnel, keep-alives and redialling ourselves, in 320 lines. The generated stubs still make every other call, on the same connection.

## Threads

Each row is one split pair, in µs of a gateway for a transaction. *Shared* is the old layout: four threads, of which one has the state machine too, with naps of 250 µs. The others have that many serving threads, and one more.

| a second, at each gateway | shared | four | six | medians, ms |
|--:|--:|--:|--:|---|
| 40,000 | 28.6 | 29.1 | | 10.8, 10.4 |
| 40,000 | 26.9 | | 31.6 | 9.5, 8.7 |
| 100,000 | | 14.7 | 15.9 | 17.2, 16.1 |
| 100,000 | 13.3 | | 15.6 | 15.9, 14.1 |

So a thread costs 5 to 7% of a core just by waking, some 1,200 times a second, and takes about half a millisecond off the wait. A gateway therefore has six only if no other busy node shares its machine. With the shared layout's fewer threads a whole machine is cheaper, and fills sooner.

## What did not help

The first two are [switches in one patch](../experiments/recent-blocks/README.md).

- **Huge pages.** They cut a miss from 450 to 250 ns, so we expected a fifth. The load took 14 and 13% less in two pairs on four cores, and then the same in three more pairs. The gateways' pairs showed nothing beyond their noise. We did not check that every run got its pages. They also [stop a thread](cheaper-transactions.md) when first touched.
- **A cache of freed blocks** in front of mimalloc, which hands out the coldest block of a page and is the largest function of the profile. The load took 3 and 6% less, and a gateway 2%. That does not pay for an allocator of our own.
- **[A heap of timers](../experiments/query-timers/README.md) for hedged queries,** which are all scanned every 4 ms, at up to 3% of an overloaded gateway. With it, two simulations of overload missed their limits by 2 and 4%. It only removed turns in which the gateway seemed to have nothing to do. We did not find why they matter, and left it out.
- **Timing on four cores.** A whole venue beside other work was soon overloaded, and an overload changes the work: clients linger, ping and move.
- **Dividing by writes.** A gateway's calls of `write` include its threads' wake-ups, so the extra thread first looked like a gain.

## What is left

- **Sessions without HTTP/2** would save about a quarter at both ends, by the profile. Only the Rust client would gain, its reads would need a second connection, and every budget of the port would need a second form. We did not build it.
- **Results share a link with large answers.** A read of 100,000 balances is 1.2 MB between a resolver and a gateway, and the results behind it wait while it is sent and checked.
- **The small brokers' p99** had risen from 670 ms to over 900, and we did not find why. It was 200 to 440 in our bursts. The runs in which it rose refused less, so their queues may only have been longer.
- **100,000 plain calls a second from cold pools** are still missed. Over HTTP/1.1 the load ran out of its 20,000 files and never recovered, while both gateways together used 1.2 cores, with four threads each or eight. Over gRPC nothing was refused and a call cost them 25 µs, but the median was 2.9 s: probably the largest broker's two connections, which may have 1,024 calls open each.
