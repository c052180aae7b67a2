# What reads cost

## The problem

In `national` at 300,000 a second the feeds' p99 was 8 to 76 s, that of statements 640 to 1,230 ms, and that of queries over 100. The venue's processor time was to be halved, and nobody knew how much of it was reads.

## Where it went

These are samples of one burst of 40 s before, and of 20 s and 15 s after, in µs a transaction. The programs had no LTO, and shared 32 cores with compilers and tests. The later runs were the more crowded, so the gains are if anything understated.
The least is an estimate for such a core. The followers see about half of the log.

| | role | before | after | the least | which is |
|---|---|--:|--:|--:|---|
| 100 feeds: splitting | an archive | 1.24 | 0.85 | 0.4 | decoding each transaction, and copying half |
| sorting out | gateways | 1.61 | 0.52 to 0.61 | 0.25 | decoding that half |
| showing | gateways | 0.94 | 0.84 | 0.4 | writing 300 bytes for each entry |
| 100 statements a second | an archive | 1.13 | 1.06 | 0.5 | decoding the tail once, and hashing and unpacking their row groups |
| 2,000 queries a second: copying | resolvers' workers | 0.42 | 0.49 | 0.1 | a few million balances a second, at the speed of memory |
| encoding | gateways | 0.21 | not changed | 0.1 | |
| admitting all reads | resolvers' own threads | 0.22 | 0.13 | 0.05 | |
| the list of assets | gateways | 0.2 | not changed | 0.1 | |
| **all, without TLS and sockets** | | **6.0** | **4.3** | **1.9** | |

So reads were a twelfth of the 72 µs, and less than we had expected.

## What changed

| change | how we knew | by itself |
|---|---|---|
| [A trade with a fee goes only to the gateways that it concerns.](bugs/reads-trades-with-a-fee-went-to-every-gateway.md) Terms are looked up only where legs need them. | The gateways spent 0.23 µs in code that only entries with unknown parties reach. | sorting out, 1.61 to 0.57 |
| [The feature level is learnt without a dry run.](bugs/reads-each-statement-stopped-the-resolver.md) | The resolvers waited for their workers, in a workload that has no dry runs. | 0.22 to 0.13, on the thread that bounds the venue |
| The splitter passes over a movement that no follower sees, and encodes only what some gateway wants. | It described and encoded every entry. | 1.33 to 0.85 |
| A feed's entries are written in one message, under one lock for each 32 KiB. | Each took ten allocations. | 0.94 to 0.84 |
| [Late pages have their own splitters.](bugs/reads-feeds-that-catch-up-delay-live-feeds.md) | an independent test | a live feed's lag, 1,485 ms to 4 and 6 |
| A late page is only for the brokers that are late at that distance. | reading the code | A small broker beside a large one caught up at 1,060,000 and 2,220,000 a second, from 570,000 and 630,000. |
| Each new entry brings its broker 576 bytes of bandwidth. | The largest needs up to 53 of its 64 MB a second, and gets half while another's bucket is empty. | It read its last 150,000 entries again at 88 to 178 MB a second, from 69 to 72. |

[Statements have their own entry.](statements-while-merging-lags.md)

## Bandwidth

The limit keeps one broker from filling a gateway's network. It also left the largest a sixth to make up for any stall, and its statements wait for the same bucket.

| option | |
|---|---|
| a higher limit | Any broker could then take that much, by reading its past again and again. |
| An entry is free the first time that it is sent. | A first reading of all history would have no limit. |
| A feed may always pass as many transactions as the log gains. | A broker could replay its densest stretch, at kilobytes an entry. |
| **Each of a broker's new entries brings a fixed amount, once.** | Only who is that busy gets more. It can save up 32 MiB, and so send that at once. |

Only the last was built.

## Wrong guesses

- We expected allocations to be most of showing. They were a tenth. The rest is spread over JSON, legs and protobuf, none of which has two fifths.
- We expected to find the time in waking a hundred feeds. It does not show in the profile.
- We tried to show the bandwidth's effect with a live feed beside 160,000 transfers a second, on three crowded cores. Both programs got 24 to 38 MB a second, so that measured the cores.

## What still stands in the way

**No run here repeated the feeds' p99 of 8 to 76 s,** which came in runs of a minute or more. In ours it was 905 ms before and 819 after, and that of confirmed submissions 1,352 before. So the three causes above are mended, and that they were the only ones is not shown.

**A read cannot be quicker than a submission.** A page's age counts from when it was sequenced, and a statement waits for all that is sequenced to be executed. Their medians were 237 ms, beside 209 for submissions.
A query's was 49 ms and its p99 144, while the resolvers' threads waited for a core for a quarter of the time. We did not make queries quicker. A wide account is still asked of a worker twice, as its first room is too small.

**A large broker's old history still comes at 64 MB a second,** which was 220,000 transfers as server-sent events. The archive's own thread still reads each late page from its disk, 2 MiB at a time.
