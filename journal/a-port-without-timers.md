# A port without timers

**The problem.** On one quiet machine, `close` at 80,000 a second with each broker's own connections had a median wait of 9 ms, where version 0.2 had 5.
The port then worked in [turns of half a millisecond](retired/turns-at-the-front.md), slept between them, and got help only after 2 ms.

Every figure here is from 16 cores of a shared virtual machine, with two gateways, 100,000 accounts, no TLS unless it says so, and builds without link-time optimization.
Its speed varies by a third from minute to minute, so only runs that took turns can be compared. None was checked against `replay`. [The raw results](../benchmarks/results/front/without-timers.txt) have the last series.

## Where the time went

| `close` at 80,000 a second, one run each | median in ms |
|---|---|
| version 0.2 | 4.8 |
| timed turns | 9.5 |
| the same on streams, in place of ids | 10.0 |
| the same with shared connections | 5.6 |
| the same at 2,000 a second | 3.4 |

So ids were innocent, and the load does not linger. The bundles' timer took 0.2 ms. About 3.5 ms came from the brokers' own connections: 33,000 messages a second need a whole thread of each gateway,
and its queue grew for 2 to 4 ms before help came. The leader's batches explain most of the rest.

## The design

- **The port sleeps only when it has nothing to do.** The busier it is, the more each turn finds. We expected to pay for that in wake-ups, and on `market` at 80,000 a second we do not.
- **The gateway has no thread of its own.** It [runs between the port's turns](../crates/server/api-server/src/gateway_node.rs), which spares each request two hand-overs.
- **A thread calls its helper by the backlog,** which is the number of waiting steps times their mean time. A helper also looks every 4 ms whether one long step holds the thread before it.
- **A share keeps its place for 100 µs.** Before, all answers of a batch were made first and only then written, since each step sent its share to the back of the queue.
- **A gateway proposes three bundles in the time of a commit,** between 0.5 and 2 ms apart. On real machines 1.5 ms gave the same wait as 0.5, for 0.7 cores less. The setting is gone.

To see past the noise, we switched between the variants each second within one run. Each row is four or five such seconds of `market` at 80,000.

| | medians in ms | the gateways' cores | their switches a second |
|---|---|---|---|
| timed turns, and a thread for the gateway | 7.6-8.6 | 1.77 | 7,900 |
| with the 100 µs | 6.8-8.0 | 1.76 | 8,600 |
| and the gateway on the port's thread | 6.7-7.4 | 1.47 | 2,500 |
| and no sleep between turns | 6.0-8.6 | 1.51 | 3,000 |
| or turns of a whole millisecond | 7.3-9.7 | 1.31 | 2,000 |
| a later run, with the leader's shorter batches: as it is now | 3.7-5.3 | 1.41 | 3,900 |
| the same with timed turns | 4.5-5.4 | 1.47 | 2,600 |
| the same with help after 0.2 ms of backlog, and not 0.5 | 3.7-4.8 | 1.67 | 4,800 |

## The result

These runs are of 4 s, with the programs taking turns. The machine was in a slow spell, which hurt version 0.2 more.

| 80,000 a second | median in ms | p99 | the gateways' cores |
|---|---|---|---|
| `close`, now | 5.9, 6.6, 6.7 | 17, 18, 22 | 2.6-3.1 |
| `close`, version 0.2 | 8.3, 7.3, 7.5 | 79, 77, 74 | 3.7-3.8 |
| `close`, timed turns | 9.3 | 23 | 2.8 |
| `market`, now | 4.5, 4.9 | 18, 16 | 1.6, 1.7 |
| `market`, timed turns | 9.5 | 46 | 1.9 |

In two earlier pairs the medians were level, at 6.5 and 6.7 ms against 0.2's 6.4 and 6.5. After one more small change, in a quicker spell, two runs had 5.0 and 5.3 ms with a p99 of 10 and 14, beside 0.2's 6.0 and 39.
**Reads on `close` were [at first](#reads) slower than in 0.2 at the median:** 2.9 and 3.4 ms against 2.5, and 4 to 5 against 3.6 in the slow spell. Their p99 is half of 0.2's. A read passes the port's queue twice, and 0.2 kept that shorter with a core more.
At 40,000 plain calls a second the p99 was 11 ms over HTTP and 20 over gRPC, against 19 and 28. A call costs the gateways 56 and 64 µs, where it cost 61 and 73.

High rates did not clearly suffer from the shared thread. With admission off, `plain` at 1,200,000 a second had a p99 of 87 and 45 ms, against 96 and 57 with timed turns, for a seventh more of the gateways' time.
At 1,800,000 on shared connections it was 158, 119 and 90, against 81, 158 and 166. But the clients there sent 7,000 to 23,000 needless copies in a run, where they had sent about 1,000.

**T11a is still missed.** All nodes took 6.0 and 6.7 cores, against 7.1 before and a target of 5. A message on a session costs a gateway 30 to 40 µs there and back, and the profile is flat: the kernel has under a third,
the HTTP/2 library an eighth, and no function of ours 2%. Only fewer messages would help much. By our estimate, a broker's gathering for 4 ms would save two fifths of them, and double the median.

## Reads

A read passes the port's queue twice, and little else, so its median was three quarters of a write's. Two changes shorten the way back.

- **A read's answer has [a head start](../crates/platform/http-server/src/fair_queue.rs)** of 200 µs of its broker's time, which puts it before the answers to a batch of writes. The broker is charged as usual, so a flood of reads gains nothing.
- **The gateway hears the other nodes a turn sooner.** Tokio runs its tasks before it looks at the sockets, so what it found there waited for the port's next turn to end. It now looks twice.

These are from `plain` at 80,000 a second with each broker's own connections, on eight cores that the load shared, with link-time optimization. The clusters ran side by side, and took turns at the load seven times for 2 s.

| medians of the seven runs | reads' median, ms | writes' | the gateways' cores |
|---|---|---|---|
| version 0.2 | 2.35 | 4.4 | 2.3 |
| before | 3.17 | 4.2 | 1.9 |
| with the head start | 2.62 | 4.1 | 1.8 |
| that, and turns of 100 µs | 2.24 | 3.8 | 1.8 |
| the head start, and help after 250 µs of backlog | 3.06 | 4.6 | 2.1 |

The second look came later, when the machine was so slow that only 50,000 a second could be offered. In six turns each, reads then took 8.0 ms before, 8.2 in version 0.2, and **6.2 with both changes**. Shorter turns in place of the second look gave 9.7, and beside it 6.6, so they stay at 200 µs.
With the final build, on cores that were full, reads took 5.6 ms on `plain` against 9.3 in version 0.2, and 7.9 on `close` against 7.3. It has not been measured on a quiet machine.
A head start for every socket that has something to read gained nothing more, in two runs. [The raw results](../benchmarks/results/front/reads-and-short-cores.txt) show how much the runs differ.

## Wrong guesses, and a bug

- **More threads are free on an idle machine.** Two threads on one queue cost up to a third more than one. Help after 12 waiting steps took 4.2 cores, and gave the longest wait of its series.
- **The load was fair to older versions.** On streams it sent each transaction as a request of its own, by mistake, and that is how 0.1 and 0.2 are driven. That also explains the collapse of 1,600 streams at 600,000 a second.
  With one request for each tick, that load had 124,576 refusals in its first second, and was then carried.
- **The first thread could rely on a flag for whether steps wait.** A helper that may run none of them cleared it, and the first thread then slept until the next packet. A new test hung on that.

## Plain calls in an overload

**From an empty pool, with TLS,** each late call opens a connection, whose handshake makes more calls late. The server's cache held only 256 sessions, and the first choice of cipher needed SHA-384, which has no instructions.
With tickets and SHA-256, a step to 30,000 a second had a p99 of 219 ms in its first second, against 444. A step to 40,000 lost nothing and was normal in its third second, where before 1,335 calls were lost. Those are single pairs.
It is still no cure: in our load, 200 brokers share six threads, and those pay more for a handshake than the gateway does. [Pacing the handshakes](../experiments/paced-handshakes/README.md) was the other design.

**At five times the capacity, with two retries,** the load must make 300,000 calls a second, each of which costs about 45 µs at either end. That is 27 cores, and the machine managed 80,000 to 90,000 calls.
The rest queued in the load, which spent half of its time on first touches of memory for them. Over HTTP its pools also passed the limit of 12,288 connections, and half of the outcomes were unknown. [Calls are no longer broken](bugs/gateway-overload-resets-http1.md) at that limit.
So T8 is missed for plain calls whenever the refusals alone exceed the processors. With one executor and 20,000 a second, which is about three times its capacity, nothing was unknown and refusals took at most 146 ms at the p99.

**A session that brings more than its gateway can read** queues in its own connection, where no deadline sees it. It took 300,000 single requests a second at each gateway to show that, with waits of 3 s and no refusal. That is [mended](bugs/gateway-session-queues-without-deadline.md) since.

## Memory under attack

Five attackers took a gateway to 1.4 GiB, as each had 256 MiB. Each broker now has 32 MiB of its own, and borrows the rest from [one pool](../crates/server/api-server/src/memory.rs). That alone left 1,172 MiB,
half of it freed memory that the allocator kept, because a message of 160,000 empty parts was decoded before it was refused. Its room is now reserved first.
The peaks were then 780 MiB with `empty-parts`, and 788 and 969 with `empty-submissions`. Overloads of plain calls reached 317.

**One broker could empty that pool,** as it was no larger than one budget. Beside 127 idle sessions of one broker, another was refused its 17th. A broker must now leave half as much as it borrows, and the pool has 336 MiB, so that one alone still gets its 256.
The other then has room for 53 sessions. Five attackers still leave it little more than its own 32 MiB. A fixed limit for each would have cut what an honest broker may hold when nobody attacks, and closing the largest holder's connections would make an honest one's outcomes unknown.
The larger pool took the peak under `empty-submissions` from about 1,000 MiB to 1,132. So a gateway now gives freed memory back above 640 MiB, as an archive does. Five runs then peaked at 761 to 843 MiB, and one of `empty-parts` at 754.
Those runs had eight cores for the cluster, the attackers and the honest load together, where honest waits reached seconds with the old build and the new, so they say nothing about T12.

An earlier run had 1,181 MiB under an overload of gRPC calls, which this machine's load is too weak to repeat. Calls that wait unread are bounded only for each connection and each broker, so that may still happen.
