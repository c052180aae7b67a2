# Overload by Little's law

*This design, of version 0.2, was replaced by [Admission by measurement](../admission-by-measurement.md).*

**The problem.** [The first design](telling-overload-from-a-stall.md) had four triggers for shedding (a rising delay, a surge, a chronic
delay and an old request), and three of them could be switched off with no test failing. All waited for late answers, so the first
second of an overload was lost: waits of 277 ms in the model, and a p99 of 370 to 530 ms on real machines.

**The options.**

| option | why not |
|---|---|
| a limit on the queue's age, as in CoDel | A failover makes the queue old too. And it sheds all or nothing, so at twice the capacity waits swing between 0 and twice the limit. |
| a virtual queue that drains at the known capacity | It ignores stalls by construction, which is what we want. But the capacity is not known before the first overload, and changes with the rules. |
| each stage reports how busy it is, as to FoundationDB's ratekeeper | The bottleneck may be an executor, the leader's disk, the network or the gateway itself. Each would need its own signal. |
| **what is in flight, divided by the rate of results** | chosen |

The first three fell on paper. The last is the virtual queue with its capacity measured where it can be: while a queue stands, the rate
of results *is* the capacity. It predicts the wait of a transaction that has not been sent yet, so it does not wait for late answers.
What is sent during a gap in the results is *excused*, and written off slowly.

**In the model,** which is the gateway's real code in front of a simulated cluster of fixed capacity (`cargo test -p keelhaul-gateway --test gateway admission:: -- --nocapture`; 10 simulated seconds, 200 brokers):

| offered twice the capacity of | within 200 ms, as a share of capacity | the same in the first second | longest wait | before |
|---|---|---|---|---|
| 5,000 | 1.01 | 1.09 | 205 ms | 0.998, 277 ms |
| 80,000 | 1.01 | 1.09 | 205 ms | 0.996, 277 ms |
| 1,000,000 | 1.01 | 1.09 | 205 ms | 0.996, 277 ms |

Shares above 1 count what was sent in a second and answered just after it. Stalls of 200 to 800 ms at 80,000 a second cause no refusal.

**What stays, and why.** A script switches off each mechanism in turn, and a test then fails. These figures are from the model too, at commit `581fc9f`.

| mechanism | without it | with it |
|---|---|---|
| excusing stalls | 12,984 refused after a stall of 300 ms | none |
| the margin before shedding begins | 11,328 refused when the cluster slows for 100 ms | none |
| a target that grows with the commit's time | 120 ms from the log, 181,712 confirmed under overload | 719,520, though most after 200 ms |
| the queue must stay too long for 30 ms | 6 refused when a burst meets a slow moment at a quiet gateway | none |
| shedding a surge early | at 2,000,000 a second, the longest wait is 203 ms | 129 ms |
| 64 transactions may always be in flight | 1,359 of 2,000 refused when results take 250 ms to come | none |
| refusing what follows a refusal in its stream | it goes through the whole queue, only to be `out_of_order` | refused in the same instant |
| lending to a broker's window | a broker with half the peak has 15,680 of 50,000 refused while results are slow | none |
| sparing a broker that asks for little (added later) | at a fortieth of the average broker's rate, 71 of 200 refused in a general overload | none. At a quarter of the average it is not spared. |
| one window for all heavy brokers | beside five floods, 91.6% of the others are answered within 50 ms, and the longest wait is 126 ms | 99.7%, and 59 ms |
| dividing the idle time among heavy brokers | an honest broker with half the peak has 2,520 refused, in a run with a failover and an attack | none |

Of the first design's triggers, the rising delay, the chronic delay and the oldest wait are gone, and so is its grace after a failover. The surge went too, and [came back](#a-collapse-and-its-causes) with a test.

**Wrong guesses.**

- That brokers' windows and overload were independent. On real processes, `heavy` at twice its rate had a p99 of 3.2 s, and refusals took
  2.7 s. Every broker was waiting for its own window, and that queue is not in flight, so no overload was seen. The model had missed it,
  because its overload called no rules.
- That only what the cluster would have executed during a stall should be excused. Just after a step from idle, the rate of results is
  still that of the idle market, so a stall there was taken for overload. This was mended after the runs below, and checked only in the model.
- That a refusal may always prolong the shedding. A flooder's own queue then kept the whole gateway shedding for ever.

**On real processes,** with the cluster and its load on one machine of 32 cores, for 4 s a run ([raw results](../../benchmarks/results/shares/overload.txt)):

| at `0f6427c` | it carries about | confirmed within 200 ms, a second | in the first second | p99 of refusals |
|---|---|---|---|---|
| `heavy` at 170,000 | 83,000 | 86,419; 84,662; 84,986 | 70,381; 77,628; 77,253 | 8 ms |
| `close` at 800,000 | 320,000 to 400,000 | 320,202; 343,805; 371,155 | 200,906; 314,766; 378,897 | 32 ms |
| `plain` at 4,000,000 | 2,000,000 or more | 2,599,370 | 2,710,091 | 41 ms |

So refusals are quick and the rate holds, but the first second fell short of nine tenths in one run of `heavy` and at least one of `close`.
We did not search for the highest rates, so the second column is rough. Three runs below those rates refused too, and we did not trace why:
`close` at 80,000 in its first second on a new cluster (9,961), `close` at 300,000, and `plain` at 2,500,000, which slowed after its first second.

## A collapse, and its causes

On eight machines, `plain` at 6,000,000 a second had 1,107,000 confirmed in time in its first second, and then 273,000, 26,000, 7,000 and 1,000. The gateways refused 289,000,000 transactions
of the 30,000,000 offered. The model could not show this, since its clients never resend. It is a *metastable failure*: the reaction to overload was enough to sustain it.

1. **Clients moved.** A busy gateway was silent for 40 ms, or seemed to lag, so its streams went to another, and all that they had in flight was in doubt.
   Both judgements now allow for the pings' queueing, so at the everyday load they are as quick as before.
2. **What was in doubt was sent again whole, every 20 ms,** until it was taken, and new requests piled up behind it. Now a refused stream resends through a window,
   and where refusals are reported, what waits behind a refusal is refused too. With these two, the same load had 2,253,000, 2,272,000, 2,570,000 and 3,190,000 in time.
3. **Gateways could not refuse fast enough.** At 9,000,000 a second on two gateways, refusals took a second and almost nothing was in time, in six runs of six. We take it that the queue stood in front of admission,
   which cannot see it. Pings stand in it too, so the Rust client now refuses by itself while a gateway both says `overloaded` and lets pings wait 40 ms.
   That does nothing against a client that ignores it, for which there are [the shares](../../docs/operators/overload.md).

A fourth loop showed on a starved machine. Each refusal for a share or an outage asks a resolver whether the request is a repeat. Those reads drowned the resolvers, which made an outage. They are now
bounded for all brokers together, and the resolvers' messages in such a run fell from 1,107,000 to 19,000 for each second of load.

**The first second** lost up to a third of its work even so. At these rates a transaction spends about 50 ms with its client and on the network, and the queue grew past 300 ms while the evidence came in.
A smaller margin for everybody would refuse in hiccups. So it is smaller only in a *surge*, when over 16,384 transactions are in flight and half as much again arrives as is answered. The queue is then
held to 70 ms, not 90. The price is that a sudden step to a rate near the highest can be refused for a moment, while the nodes warm up: 83,000 of the first 2,500,000 in one run.

**A limit that fed on itself.** The fault test of the gateway found that where results are slow for another reason than their number, each refusal lowers the rate of results, and so the limit. The floor of 64 ends
that for a trickle. A larger flow whose results all take over 175 ms would still be throttled down to it.

**Still open.** A gateway judges by its own rate of results. If brokers move to a quiet one just as the cluster slows to a trickle for over 100 ms, it takes that for overload. That refused 2,056 once, at 80,000 a second
with 1% of the packets lost. The test of the 30 ms shows it too, if its slow moment lasts 12 ms and not 9.

**On the eight machines now,** whose highest rate of `plain` was about 3,000,000 a second that hour, with `keelhaul bench --workload plain --rate 6000000 --seconds 3`:

| offered | in time, a second | in each second, thousands | p99 of the confirmed | p99 of refusals |
|---|---|---|---|---|
| 6,000,000 | 3,316,000 | 3,221, 3,452, 3,276 | 257 ms | 76 ms |
| 6,000,000 | 3,052,000 | 3,359, 2,715, 3,082 | 309 ms | 159 ms |
| 6,000,000 | 3,410,000 | 3,695, 3,608, 2,928 | 206 ms | 85 ms |
| 8,000,000 | 2,252,000 | 1,844, 2,397, 2,517 | 545 ms | 189 ms |
| `close`, 900,000, where about 500,000 fit | 478,000 | 325, 529, 580 | 285 ms | 26 ms |

The runs followed each other on one cluster, with no election. So `plain` keeps nine tenths in every second, but **refusals take longer than the 50 ms of [the target](performance-of-0.2.md#the-targets),** a few percent are confirmed late, and the first second of `close` falls short.
A refusal's time includes the load's tick of 16 ms and its own delay in sending, which reached 44 ms with 15 threads on its one machine of 8 cores. At 3,000,000 and 4,000,000 offered, refusals took 25 to 35 ms in most seconds of the quieter runs.

**On one quiet machine** of 32 cores, with two gateways and its files in memory, the highest rate is also about 3,000,000. These are three runs of each commit in turn, of
`TMPDIR=/dev/shm UP="--tls --executors 2" SECONDS_EACH=3 benchmarks/overload.sh plain 3000000 6000000 9000000`. The earlier commit lacks the client's own refusals and the bound on lookups, and also the new shares.

| thousands a second | in time | in the first second | p99 of refusals, ms | in time, earlier |
|---|---|---|---|---|
| twice that rate | 3,308; 3,316; 3,222 | 3,605; 3,416; 3,471 | 30, 28, 32 | 39; 3,111; 3,140 |
| three times | **22**; 3,154; 2,207 | 65; 2,950; 1,472 | 881, 33, 49 | 1,139; 29; 1,670 |

There the target holds in all three runs. **At three times the highest rate, one run in three still collapsed,** with results after 4 s, so the third cause above is at best a part of it. We suspect the one that the next paragraph describes.

**On one machine that was itself starved** by other work, several times the highest rate still left almost nothing in time. Repeated stalls were excused there, and shedding began only at a delay of 2 s. We tried not excusing a queue that
goes on growing. In the model it gained only 956 against 880 ms, and we left it out.
