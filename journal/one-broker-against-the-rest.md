# One broker against the rest

*This entry describes version 0.1. Its quotas at each gateway remain, but its admission was replaced in version 0.2 by [brokers' shares](retired/brokers-shares.md).*

**The problem.** Admission shared out transactions, and a broker could have 4,096 calls open. We took that for enough, until we
attacked a gateway with one key. But calls differ hugely in cost, and every queue behind the door (tokio's, a
resolver's, an archive's) is first come, first served.

`keelhaul up --dir D --slot-ms 600`, then `experiments/floods/flood D/cluster.json`: another broker's worst wait over 3 s, for a submission, a
query or one entry of the log, and the gateway's memory. One run each, of development builds, on a very busy shared machine. The
floods ran in this order on one cluster, so memory may be left from the row before.

| flood | before | after |
|---|---|---|
| none | 17 ms, 65 MiB | 10 ms, 87 MiB |
| `/metrics`, 1,000 connections | 386 ms, 117 MiB | 62 ms, 94 MiB |
| repeats, 3,000 connections | 137 ms, 151 MiB | 46 ms, 158 MiB |
| 6,000 idle connections | 50 ms, 163 MiB | 9 ms, 169 MiB |
| chunked bodies that never end | 20 ms, 2,203 MiB | 12 ms, 828 MiB |
| queries of 10,000 accounts | 1,469 ms, 272 MiB | 22 ms, 263 MiB |
| pages of the log, never read | 2,023 ms, 6,526 MiB | 22 ms, 489 MiB |
| pages of the log | 3,276 ms, 8,738 MiB | 16 ms, 308 MiB |
| modules that are slow to validate | 3,342 ms, 1,155 MiB | 24 ms, 431 MiB |

**The options.** Only the last was built; the others fell on paper.

| option | why not |
|---|---|
| fair queues in resolvers and archives | they would have to know brokers, and it does nothing for the gateway's own threads or memory |
| a rate for each broker, from each call's estimated cost | it slows an honest search of the log on an idle cluster, and the estimate is wrong on a slow disk |
| refuse `install_rule` from any key but the venue's | the contract gives it a sequence number and `not_permitted`, and only if its module is valid |
| **a few turns at a time for each broker** | it slows by itself when the node behind does, and costs an idle cluster nothing |

**Two details matter.** A turn travels with the question, not with the caller, or hanging up would give a new turn at once. And
memory is counted as bytes arrive and until the transport has sent them: counting the stated length, for as long as the handler
ran, missed the rows of gigabytes.

**Left open** were the cost of execution and the backlog, which [shares](retired/brokers-shares.md) came to cover.
