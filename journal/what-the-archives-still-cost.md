# What the archives still cost

## The problem

In the burst the three archives took 16 µs a transaction on [one machine](the-burst-in-turn.md), and statements had a p99 of 193 to 438 ms. [On S3](where-the-time-goes.md) 39% of them were refused.

## Where it goes

These are samples of two bursts of `national`, of 25 and 40 s, on 32 cores that compilers shared. That machine gives about 11 µs for what the other gave as 16. The later run is long enough for two images and a snapshot, so the columns differ by more than the change.

| µs a transaction, for all three | before | after | done by |
|---|--:|--:|---|
| writing the tables and the index | 2.9 | 3.0 | one |
| merging the index | 0.6 | 0.9 | one |
| layers, images and the registry | 1.4 | 2.3 | each |
| snapshots | none was due | 0.5 | one |
| the archives' own threads | 1.8 | 1.8 | each |
| splitting the feeds | 1.0 | 0.8 | one |
| **100 statements a second** | **1.1** | **0.7** | one |

**Only the statements got cheaper, and the splitter, which no longer splits twice for [a late feed](a-feed-that-keeps-up.md).** No function has over an eighth of any of the other rows.

## Statements from the tail

A statement decoded each bundle of the tail up to four times: for its digest, for its accounts, to sort its legs, and for the subjects of its lines. The first two are now one pass, which also notes where each transaction begins. After it, a statement decodes only the transactions that name its account.
That pass cannot know the issuers, as their assets may be listed in the tail itself. So it keeps the assets, and those are looked up once, later.

In the later burst the statements' p99 was 758 ms, and that of the submissions 639. In another it was 159 ms. A statement first waits for all that is sequenced to be executed, so it cannot be quicker than a submission.

## Statements from S3

We had blamed the bytes. But a statement makes only two to four calls, for 0.2 to 0.4 MB, and it was the waiting that failed: all gateways ask one archive, which had three workers. At 30 ms a statement, three answer 100 a second.

An archive now has 24 workers if its store is S3. The largest broker's two permits then became the queue, so a broker may have six statements under way at a gateway. In return, brokers now take turns for statements at the archives, where all statements had counted as one asker's.

We ran MinIO behind a proxy that delays each call, with 1,000,000 accounts and 800,000 transactions, and offered 100 statements a second for 8 s. All shared four busy cores, and the machine's load average was 60 to 450. **So runs of one program differ several times over.**

| the store | | refused of 800 | p99 of the others, ms |
|---|---|---|---|
| 15 ms a call | before | 0, 0 | 1,212, 179 |
| | 24 workers | 0, 0 | 106, 120 |
| | and six permits | 0, 0 | 158, 105 |
| 40 ms a call | before | 206, 56 | 4,047, 3,441 |
| | 24 workers | 0, 0 | 827, 451 |
| | and six permits | 0, 0, 0, 0 | 140, 1,036, 206, 259 |
| at most 270 calls a second | before | 0, 0 | 1,425, 2,703 |
| | 24 workers | 0, **602** | 684, 5,439 |
| | and six permits | 0, **363** | 180, 5,276 |
| at most 200 | before | 552, 546 | 5,308, 5,210 |
| | both changes | 0, **708** | 561, 5,505 |
| at most 170 | both changes | 0, 0 | 1,221, 1,319 |

Four earlier runs of 15 s, at 15 ms a call, had 2,000 transactions a second beside them and a load average of about 150. Of 1,500 statements, the old program refused 254, that with 24 workers none, and that with both changes **402 and 557**. In a pair before those, the old refused 968, and that with 24 workers 28.

**A slow store is now borne, but a full one, or full cores, can still collapse, and perhaps sooner than before.** The failures had more calls for each statement. We think that once a statement takes a second it is sent to the next archive too, and nobody tells the first to stop.
The next step is to withdraw a question that has been answered, and to send it on only if its archive says that it cannot read the store.

## What was left alone

| idea | would save, µs | why not |
|---|--:|---|
| One archive merges each image. | 0.9 | [No archive checks a root,](images-and-layers.md#the-options) so one bad memory would spoil every copy. |
| An image waits for twice as many layers. | 0.7 | A node that returns would load for a fifth longer. |
| A snapshot is copied from a fresh image, which is made for it. | up to 0.5 | It ties two schedules together, and was not built. |
| Blocks are written only when a sync is due. | 0.1 | The backup waits for them to be written. |
| The splitter copies a transaction's bytes. | 0.1 | |

All five are estimates from the profiles.

**An idle venue writes only its leases.** In five minutes, from a minute after its last transaction, each archive wrote 60 and each sequencer 5, and no other object changed. [They are needed,](an-idle-venues-bill.md#the-lease) since `recover` knows by them that the venue runs.

## What still stands in the way

In 40 s of the burst, the greatest lag of `stored` was 4 s in the first half and 9 in the second, that of `anchored` 21 and 28, and that of `checked` 21 and 34. The first half includes the warm-up, and `anchored` [lags by up to 26 s at any rate](why-the-stages-lag.md).
So that neither shows that they keep up nor that they do not. Three minutes would need about 60 GB of disk, which we did not have. The referee took 3.3 µs in that run.
