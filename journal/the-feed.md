# The feed

**The problem.** A broker must hear of its fills, including those that others submitted, within 50 ms of their results, at the close, with all 200 listening. A slow listener may
cost only itself.

## Where it comes from

| the entries come from | for | against |
|---|---|---|
| the resolvers, pushed to gateways | the soonest | Every gateway is one more copy of every block from the one thread that limits the rate, and the past needs a second path anyway. |
| the archives, asked by each listener | no new mechanism: it is the log, polled | Each listener reads the whole log to find its two-hundredth, so 200 of them read 16,000,000 entries a second. |
| **the archives, asked once by each gateway** | one path for past and present, and the cluster's cost does not depend on the listeners | It is one hop later than the result. |

A gateway's [task](../crates/server/api-server/src/follower.rs) asks for the next stretch of the log, and the archive holds the question until there is one. The gateway sorts the
stretch out by broker, once, and each feed takes its own entries when its socket has room. Nothing is queued for a listener, so one that stops reading holds one batch of memory.

The archive keeps its newest bundles in memory for this. Reading them from its files would have meant waiting for the write that was under way.

## The wrong guess

The first version, commit `bb5ffa4`, let a listener that had fallen behind read the log for itself, two at a time for the whole gateway. That seemed to be just what "costs only
itself" asks for. It passed every test, and failed the first measurement: with 200 listeners at 80,000 a second, entries were 1.8 s old at the median and 5.4 s at worst after 18 s.

Listeners fall behind *together*: when they start, when another gateway dies, or when the machine stalls. A hundred of them then shared a reading speed of some hundreds of thousands
of entries a second, so each read more slowly than the log grew, and none ever got back. Now what one fetches is kept for the others, so that those who are near each other travel
as one, and those near the end have a queue of their own. The same run on the same busy machine then gave 29 ms at the median.

A second weakness was found by reading. A gateway asks a resolver who carries each account that it has not met, 64 accounts at a time. A transaction that fails may name any accounts,
so one request of stray ones would have held up every feed for hundreds of round trips. Now it first asks which of them are open.

## Measured

At first on one busy machine, at a load average of 50 to 90, with 80,000 transactions a second of `close`:

| | median | p99 |
|---|---|---|
| an entry's age when a feed delivers it, first design | 1,791 ms | (worst 5,379 ms) |
| the same, with the shared catch-up | 29 ms | 368 ms |
| from a result to its entry in the feed | 14 ms | 324 ms |

That machine could not show a p99 of 50 ms. [One later run](../benchmarks/results/reference/feeds.txt) on the reference cluster did. With all 200 brokers listening, an entry came 9 ms after its result
at the median, 18 ms at p99 and 28 ms at most, in 700 samples.

## Starting far back

A feed starts at 1 unless it is told otherwise, and it used to read every transaction since. On a venue with 411,000,000, a broker with no entries
[moved on by 210,000 a second](../benchmarks/results/history/questions-411m.txt), so it would have waited half an hour for each day of the venue's life.

| to skip by | why not, or why |
|---|---|
| the index of accounts' lines, which exists | A transaction that failed has no line, and yet its submitter and its accounts' brokers see it. |
| a bitmap of account pages for each file | The historian need not know who carries what, but a quiet broker shares pages with busy ones. |
| what a gateway remembers of stretches that it has read | It helps only the second reader. |
| **a table of brokers, with a row for each block of 4,096 in which one has anything** | It is merged like the other tables. The historian must keep who carries each account, which is one record for each `open_accounts`. |

A reader asks only after a stretch that had nothing for it, so a busy broker never does. If the index does not answer, it reads on as before. With 19,800,000 transactions
on S3, a new broker's first entry [came after 0.6 s](../benchmarks/results/history/s3.txt).

One thing differs. A failed transaction that named an account *before it was opened* was never in the live feed of the broker who got that account later. Reading the past
used to show it, and now may not.
