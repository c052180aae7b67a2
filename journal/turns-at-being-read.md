# Turns at being read

**The problem.** A gateway served no more gRPC on three cores than on one, and could not hold 15,000 connections: with that many, 25,970 calls broke in 3 s. Its port ran every task from
[one fair queue](one-queue-at-the-front.md), under one lock, and walked all waiting brokers at each turn. It shed calls that had waited 140 ms, so it had to guess whether a pause, a flood or a cold pool was to blame.

Every figure here is from a virtual machine that other work was overloading, with a load average of 70 to 170 on 32 cores. The new builds were incremental, and the old one a release. Processor time is the better guide, and waits show little.
None of these runs was checked against `replay`. [The experiment](../experiments/port-scheduler/README.md) has the load and the commands.

## The floor

Plain hyper with a runtime for each thread, and no admission or budgets, had been measured at 15 µs a gRPC call and 24 over HTTP/1.1, and a refusal at the same. So shedding at the port saves nothing.
A server on nghttp2 took 6 µs, but puts C at the public port.

## The design

[The port](../crates/roles/gateway/README.md#the-port) describes it. These were the choices.

| question | chosen | not chosen |
|---|---|---|
| What takes turns? | Reads. Work that is under way then always goes first, and a backlog stays outside the process. | Every step of every task, as before |
| What does a turn cost? | An estimate from bytes and requests | Measured time, which charges a broker for a pause of the process. That is what the old excuses were for. |
| How much is read? | Twice the last read, paid in advance | 16 KiB, paid afterwards. A client could send one burst on each connection, and never pay. |
| Which queue? | Self-clocked fair queueing, which keeps nothing for an idle flow, so addresses and connections can be flows | Start-time queueing, which remembers every flow |
| The venue's way in | A class of its own, in which each connection is a flow, and an overdraft of memory | A second port. It would pass a flood of connections too, but no present client or configuration would use it. |
| Whose connection goes? | One of the largest pool's, found in an ordered set | Sorting all of them every 5 s |

The second column was built, and the third only reasoned about unless the old port had it. The crate went from 2,171 lines and 49 constants to 1,774 and 27, and the API lost its pause detector and its guess at which late call is a freeze.

## What it gained

Under TLS, with 200 brokers that each keep 5 calls open, or 15 on three cores. The versions took turns, and the machine grew busier from round to round.

| | old, µs a call | new | old, calls a second | new |
|---|---|---|---|---|
| gRPC, one core | 25.6, 30.1, 36.7 | 14.9, 26.8, 25.0 | 36,000, 30,900, 16,100 | 54,000, 23,700, 14,400 |
| gRPC, three cores | 28.8, 38.6, 43.0 | 17.2, 21.1, 17.9 | 35,900, 25,900, 23,100 | 100,800, 53,500, 37,200 |
| HTTP/1.1, one core | 48.8, 46.3, 64.5 | 25.1, 42.7, 63.8 | 19,600, 18,200, 8,600 | 38,600, 17,900, 8,700 |

In its best gRPC runs the new gateway used only 0.80 of one core and 1.74 of three, so something else held it back. **The targets of 60,000 and 170,000 were not shown.**

Each change by itself, from single runs:

| change | before | after |
|---|---|---|
| turns and a runtime for each thread; µs a gRPC call | 24.0 | 20.2 |
| a socket queues without its task being polled, a waiting submission keeps only a small future, and typed fields go straight to the reader of JSON | 20.2 | 18.6 |
| naps of 200 µs; µs a transaction of `national` at 40,000 a second, on 3,000 sessions and three threads | 16.3 | 14.2, and 11.4 with 500 µs |
| a thread for the gateway's state machine, which was dropped; µs a gRPC call on one core | 18.6 | 22.6 |

The nap that we kept is 250 µs. It, the feeds' 16 ms between writes, and encoding large answers on other threads were not measured by themselves.
What is left of a gRPC call is flat: the HTTP/2 library 27%, the kernel 16%, copying and allocation 15%, the API 8%, tokio 7%, the state machine 5% and the port 3%.

## Wrong guesses

- **Threads that share nothing are free.** On those sessions one thread took 16.8 and 9.1 µs a transaction where three took 25.8 and 16.3, because each falls asleep after nearly every message. Hence the naps, and four threads at most.
  To move connections between threads as the load changes would be better still. The floor of 3 µs is far off.
- **Pacing accepts always helps.** Without TLS, 475 transactions of an overload of HTTP/1.1 ended unknown with pacing, against 4 without. The likely cause is that a client writes its call before the kernel's full queue drops the connection. So only TLS is paced.
- **A waker can be registered once.** `AtomicWaker::wake` takes it, so a session that was paused twice hung. A new test found that.

## An overload on full cores

A whole venue had three cores, and was offered `market-heavy` at 60,000 a second in plain calls. Each cell is one run, with the p99 of the answers.

| | HTTP/1.1 | gRPC |
|---|---|---|
| old | 14.0 s, 325 unknown | 7.9 s |
| the first version of the turns | 6.2 s, 4 unknown | 6.4 s |
| with cheaper calls, the new admission, and all accepts paced | 2.5 s, 475 unknown | 3.5 s |
| with only TLS paced, as it is now | 18.5 s, 15,139 unknown | not finished |

In the last run the machine was at its worst: the load got 1.5 cores where it had had 3.8. So it neither confirms nor refutes the choice about pacing, and **HTTP/1.1 has not passed this trial**. Repeat the last two rows on a quiet machine.

## Clients that hang up

One core got 15,000 calls a second over HTTP/1.1 and was stopped for 300 ms. Its clients hung up after 250 ms and connected again at once. These are the calls served of the second after the pause's.

| accepts are paced | with TLS | without |
|---|---|---|
| never | | 4,700 |
| while brokers queue | 2,300 | 3,800 |
| while any class queues | 3,100 | 11,400 |

**None recovered.** The load had one core too, and made over 8,000 connections a second, so it may be part of the limit. Patient clients at 18,000 a second without TLS were all served within 0.7 s, though in an earlier and more starved run they waited 8 s.
A backlog of 128 in the kernel cured this under TLS in an earlier prototype. We did not take it, as 20,000 connections that return at once would then need many of TCP's retries, a second apart.
