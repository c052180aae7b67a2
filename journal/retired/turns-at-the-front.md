# Turns at the front

*The port [no longer sleeps between its turns](../a-port-without-timers.md), and the gateway has no thread of its own. The rest stands.*

**The problem.** With [one queue at the front](../one-queue-at-the-front.md), a plain call still cost a gateway 90 to 130 µs, and a transaction on a broker's own session over 40.
The profile was flat but for one thing. Two gateways made 30,000 to 40,000 switches of thread a second, and on a virtual machine each costs about 20 µs, and then cold caches.
Up to eight threads passed each request around, and each call woke the gateway's own thread.

## The design

- **One thread works in turns.** It looks at the sockets, runs every step that waits, and sleeps until half a millisecond has passed since it began.
  Nothing can wake it meanwhile. Tokio has no thread of its own, as an idle one would take over the sockets and be woken by every packet.
- **Helpers join only when they are needed.** Each further thread looks every 2 ms whether the one before it has been busy for that long. That covers both a high rate and one long step, and nobody has to wake anybody.
- **Calls cross to the gateway's thread [once in each turn](../../crates/server/api-server/src/gateway_node.rs),** and its replies come back together. That thread's queue therefore never fills, which is what had given `/metrics` a 429 under load.
- **A call passes one function, and no layers.** [gRPC's framing](../../crates/server/api-server/src/grpc.rs) is ours, so that a body is read, counted and encoded in one way for both transports.
  [One table](../../crates/server/api-server/src/http/table.rs) makes the HTTP routes and their description.

## Half the cost, and a longer median

Commit aef3ee4 is before, and 2a42308 after, with helpers that look every 2 ms. The other roles changed in between too. These are the ranges of three alternating runs of 5 s on a quiet virtual machine of 32 cores,
with two gateways, each broker's own connections and no TLS. Nothing was refused or unknown.

| a second | the gateways' cores, before | after | median in ms, before | after | p99, before | after |
|---|---|---|---|---|---|---|
| `close`, 80,000 on sessions | 5.4-5.9 | 2.7 | 6.1-6.7 | 10.6-11.1 | 23-40 | 22-26 |
| `market`, 80,000 on sessions | 3.1-3.4 | 1.7-1.8 | 5.2-5.8 | 9.1-11.2 | 20-28 | 21-30 |
| `close`, 40,000 over HTTP | 5.2-5.7 | 3.3-3.6 | 4.9-5.3 | 8.3-8.6 | 44-148 | 49-62 |
| `close`, 40,000 over gRPC | 6.9-7.5 | 3.5-4.4 | 6.2-11.2 | 9.9-12.5 | 36-44 | 33-43 |

**The median is 3 to 5 ms longer.** The likely cause is that each gateway there needed about a whole thread or more, and a request can then wait 2 to 4 ms for help on its way in, and again on its way out.
On a busy machine, helpers that look every 0.5 ms cost a sixth more than those, and a quarter less than the old front. On sessions their p99 was the lowest of the three in each of three rounds: 18, 35 and 54 ms,
against 34, 66 and 78, and the old front's 26, 43 and 110. The medians were too noisy to tell apart.

All nodes together took 7.9 to 9.2 cores on sessions, so T11a's 5 is missed. `benchmarks/targets.py --quick` gave these, in one run each.

| trial | result |
|---|---|
| T1b, on two gateways | missed: nothing refused, but a p99 of 56 ms over HTTP and 60 over gRPC |
| a gateway's pause of 300 ms, over HTTP | no request refused or lost |
| T8 at twice the capacity | 0.899 of it in time over HTTP, and 0.95 over gRPC; refusals in 133 ms; none unknown |
| T8 at ten times | missed: nothing in time in the worst second, and 499,635 unknown over HTTP |

## What we tried besides

These are single runs of `close` on 16 cores of a busy machine, where two runs of one build differ by a fifth. The figures are µs of the gateways for a transaction on sessions at 80,000 a second, and for a plain HTTP call at 40,000.

| | sessions | HTTP |
|---|---|---|
| help after 1 ms | 32, 36 | 67, 72 |
| help after 3 ms | 29, 27 | 58, 63 |
| one thread, and no help | 27, 26 | 59, 54 with 10,697 missed |
| help after 1 ms, with huge pages | 32, 33 | 68, 63 |

So threads that share one queue cost about a fifth more than one thread alone. That is all that an event loop for each core could win, and there one page of the log would stop every connection of its loop. We did not build it.
Turns of a whole millisecond, with help after 2, added about 2 ms to the median. What is left is spread thinly: a third is the kernel's, and no function outside it and the allocator has more than 3%.

## Pools that grow

An HTTP/1.1 client opens a connection for each call that finds none idle. Three faults of ours showed under TLS.

- **The TLS library preferred P-384,** for which it has no fast code. Handshakes took 60% of a gateway, and 40,000 calls a second collapsed. Keys are now exchanged over X25519 or P-256.
- **A connection's first request was shed** for having waited behind handshakes. After a pause of 300 ms at 25,000 a second, two runs refused 1,839 and 1,834. Such a request is now served, and two runs refused 1 and 0.
  The first of those lost 1,122 calls, because unused connections count as strangers' and passed that limit, which has since been doubled.
- **Idle connections were closed after 0.4 s,** just as a pool came back to them. We believe that this caused the few unknown outcomes at twice the capacity. It is now 5 s.

**One step from an empty pool to a high rate still collapses,** if the client has little time to spare. A new connection costs it as much as several calls, and each late call opens one more. On the reference cluster, 80,000 a second
from idle left 32,632 unknown. On one machine the load's threads were full and the gateways' were not. [Pacing the handshakes](../../experiments/paced-handshakes/README.md) did not cure it. HTTP/2, or a pool that is bounded or warm, avoids it.

## A leak that strangers could cause

Under `keelhaul attack unread-answers` a gateway grew by hundreds of MiB a second, before these changes too. Our first three guesses at the cause were wrong, and printing the queue found it. Closed connections were no longer counted,
but their requests stayed queued in a share that was held back for its bandwidth. They are now swept out ten times a second. After three seconds of the attack a gateway's peak was 240 to 249 MiB, against 675.

## What is left

At ten times a real cluster's capacity, plain calls with two retries are millions a second. A refusal costs a read and a write, so four gateways cannot refuse that many, and the excess queues in the clients.
With one executor and a rule that makes the capacity 2,400 a second, 18,000 a second with two retries lost nothing over HTTP or gRPC. Refusals took 118 ms at the p99, and from the second second on the capacity was served in time.
In the first second it was 0.88 of it over HTTP, and 0.5 over gRPC.

Each broker's 256 MiB are its own, so five attackers took a gateway to 1.4 or 1.5 GiB with `empty-parts` and `empty-submissions`.

## Help that comes sooner

We took the longer median for the helpers' 2 ms, and tried 0.5 ms. On [a quiet machine](../../benchmarks/results/front/against-0.2.txt) that took 0.4 to 0.9 ms off the median of `close` and nothing off `market`'s, for about 0.2 cores more.
Version 0.2 was still 3 ms quicker on `close`. So that guess explains little, and the constant stays.
