# Telling overload from a stall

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
