# Telling overload from a stall

*This design, of version 0.1, was replaced by [Overload by Little's law](overload-by-littles-law.md).*

**The problem.** Offered twice its capacity, the cluster must confirm nine tenths of that capacity within 200 ms and refuse the rest at
once, whether the capacity is 5,000 a second or 1,000,000. Yet a failover of 300 ms at 80,000 a second, which queues far more than
200 ms of work, must cause no refusal. No limit on the queue's length or age meets both, so we did not build one.

**The idea.** In a stall no answers come, and afterwards the delay falls. Under overload answers keep coming, and the delay rises.
A gateway starts to shed only on steady, slow answers: when their delay has risen for 250 ms, or the queue has grown by 240 ms of
work, or they have been slow for 2 s. It then holds its transactions in flight to the measured rate times about 95 ms.

All figures are for 10 s of simulated time, two gateways and 200 brokers, in front of a model of fixed capacity:

    cargo test -p keelhaul-gateway --test gateway admission -- --nocapture

| offered twice the capacity of | confirmed within 200 ms, as a share of capacity | longest wait | unknown outcomes |
|---|---|---|---|
| 5,000 | 0.998 | 277 ms | 0 |
| 80,000 | 0.996 | 277 ms | 0 |
| 1,000,000 | 0.996 | 277 ms | 0 |
| 80,000, with the hard limits alone | 0.04 | 4,299 ms | 682,496 |

| at 80,000 a second | refused | longest wait |
|---|---|---|
| a stall of 300 ms, capacity 100,000 | 0 | 335 ms |
| 200 ms, capacity 160,000 | 0 | 223 ms |
| 800 ms, capacity 160,000 | 0 | 824 ms |

**Fairness.** A broker that offers less than an equal share of the rate is not shed. One broker offered 400,000 a second to a cluster
of 80,000, while the others offered 20,000:

| version | the others refused | the others late | longest wait |
|---|---|---|---|
| shares of the gateway's own rate | 56,616 | 16,498 | 1,143 ms |
| shares of the cluster's rate | 0 | 30,760 | 1,143 ms |
| and a growing queue starts shedding, at a delay of 70 ms | 0 | 4,820 | 354 ms |
| the same at 140 ms, **chosen** | 0 | 17,100 | 746 ms |

**Wrong guesses.**

- That fairness could be settled within one gateway. The gateway without the flooder saw a slow cluster, and blamed its own brokers.
  Each answer carries the last sequence number, which gives every gateway the whole cluster's rate for nothing.
- That rising delay is warning enough. It is seen only when the delayed request comes back, and by then a flood has queued a second.
- That the quickest trigger is the best. On a real cluster (a busy shared machine, `keelhaul bench --workload plain --rate 600000`) it
  refused 62,243 transactions in the first second of a rate that the cluster then carried easily. With the later trigger two runs
  refused none. A needless refusal is worse than a flood's first half second.

**What is left.** The late ones under overload are those admitted before shedding starts. On the same busy machine, `heavy` offered at
60,000 a second was confirmed at 21,500 a second, 86% of it within 200 ms, and 99% of refusals came within 10 ms.

**A failover that looked like a flood.** On the reference cluster, one of three cuts of the leader at 80,000 a second ended in 3,263 refusals, all at one gateway.
Gateways hear of a new leader one by one, and clients resend to the first what they had at the others. We take it that this gateway's queue so grew by 240 ms of its own
work while its answers were still slow. We had no trace of that moment, but the model refuses in just that way: see `streams_that_move_in_just_after_a_failover_cause_no_refusal`.
Now growth counts only from 200 ms after the gateway was last out of touch. We first counted from any gap in the answers. But a flood has such gaps too,
and the longest wait under overload rose from 277 to 379 ms, and beside a flooder from 746 to 1,129.
