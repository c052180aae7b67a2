# Overload by Little's law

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

**In the model** (`cargo test -p keelhaul-gateway --test gateway admission:: -- --nocapture`; 10 simulated seconds, 200 brokers):

| offered twice the capacity of | within 200 ms, as a share of capacity | the same in the first second | longest wait | before |
|---|---|---|---|---|
| 5,000 | 1.01 | 1.09 | 205 ms | 0.998, 277 ms |
| 80,000 | 1.01 | 1.09 | 205 ms | 0.996, 277 ms |
| 1,000,000 | 1.01 | 1.09 | 205 ms | 0.996, 277 ms |

Shares above 1 count what was sent in a second and answered just after it. Stalls of 200 to 800 ms at 80,000 a second cause no refusal.

**What stays, and why.** `experiments/admission-ablations/run` switches each off, and one test then fails.

| mechanism | without it | with it |
|---|---|---|
| excusing stalls | 12,296 refused after a stall of 300 ms | none |
| the margin before shedding begins | 9,176 refused when the cluster slows for 100 ms | none |
| a target that grows with the commit's time | 120 ms from the log, 348,256 confirmed under overload | 716,752 |
| refusing what follows a refusal in its stream | it goes through the whole queue, only to be `out_of_order` | refused in the same instant |
| widening the windows for a crowd | brokers who move from a failed gateway wait 91 ms | 24 ms |
| one window for all heavy brokers | beside five floods, 11% of the others are answered within 50 ms | 98% |

The rising delay, the surge, the chronic delay, the oldest wait and the grace after a failover are gone. One precaution has no figure of
its own: the predicted wait must stay too long for 30 ms. We added it after one needless shedding on real machines, when a gateway
was paused, together with the likelier cure: resent duplicates counted as in flight, but not as answered.

**Wrong guesses.**

- That brokers' windows and overload were independent. On real processes, `heavy` at twice its rate had a p99 of 3.2 s, and refusals took
  2.7 s. Every broker was waiting for its own window, and that queue is not in flight, so no overload was seen. The model had missed it,
  because its overload called no rules.
- That only what the cluster would have executed during a stall should be excused. Just after a step from idle, the rate of results is
  still that of the idle market, so a stall there was taken for overload. This was mended after the runs below, and checked only in the model.
- That a refusal may always prolong the shedding. A flooder's own queue then kept the whole gateway shedding for ever.

**On real processes,** with the cluster and its load on one machine of 32 cores, for 4 s a run ([raw results](../benchmarks/results/shares/overload.txt)):

| at `0f6427c` | it carries about | confirmed within 200 ms, a second | in the first second | p99 of refusals |
|---|---|---|---|---|
| `heavy` at 170,000 | 83,000 | 86,419; 84,662; 84,986 | 70,381; 77,628; 77,253 | 8 ms |
| `close` at 800,000 | 320,000 to 400,000 | 320,202; 343,805; 371,155 | 200,906; 314,766; 378,897 | 32 ms |
| `plain` at 4,000,000 | 2,000,000 or more | 2,599,370 | 2,710,091 | 41 ms |

So refusals are quick and the rate holds, but the first second fell short of nine tenths in one run of `heavy` and at least one of `close`.
We did not search for the highest rates, so the second column is rough. Three runs below those rates refused too, and we did not trace why:
`close` at 80,000 in its first second on a new cluster (9,961), `close` at 300,000, and `plain` at 2,500,000, which slowed after its first second.
