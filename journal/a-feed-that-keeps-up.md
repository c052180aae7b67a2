# A feed that keeps up

*The bandwidth and the late pages [have changed since](what-reads-cost.md).*

## The problem

After [the split by broker](feeds-by-broker.md), the feeds' p99 in the burst was still 5 to 29 s, with a median of 100 to 150 ms. Nobody had a figure for one feed.
So we logged the time of each step of the largest broker's feed, and of each page, through 25 s of `national` at 300,000 a second. The machine's 32 cores were shared with compilers, and threads waited for a core for a third of the time.

| the largest broker's feed | needed | had |
|---|--:|--:|
| entries a second | 110,000 to 174,000 | 105,000 while it was at the log's end |
| showing and encoding an entry, by the clock | under 5.7 µs | 6.7 µs |
| transactions a second, once it had left the gateway's memory | over 300,000 | 90,000 to 145,000 |
| bytes a second, at 303 an entry | 53 MB | 64 MB |

**It was too slow by a little, and the path on which it then fell was too slow by a lot.** The broker submits a quarter of the traffic, but sees up to 58% of it, as it is a party to others' trades. Its feed lost 70,000 transactions a second, and in 3 s had left the 240,000 entries that a gateway keeps.
From there on it fetched a page of 18,000 transactions in 75 ms, showed it in 70 ms, and only then asked for the next. It ended 4,700,000 behind.

We had suspected the archive's splitter, and the port's turns. The splitter kept up throughout, and turns took under a sixth of the feed's time. We next suspected the bandwidth, which it never reached.

## The least that it could cost

An entry is 303 bytes in some 35 fields, so about 0.5 µs to show and encode. A late page is split again, at 0.9 µs a transaction, and sorted out, at about as much. Those are on other threads, so a late feed could pass a million transactions a second if the three overlapped.

## What changed

| change | why |
|---|---|
| Each entry is encoded as it is shown. | A batch was 2,300 messages of about a kilobyte each. They left the cache before they were measured, encoded and freed. |
| A movement is typed directly. | It was written as JSON a second time, and parsed. |
| The texts of a time and a date are kept for the next entry. | Hundreds in a row have the same. |
| A busy feed has the next three late pages fetched while it shows the last, and each is fetched while the one before is sorted out. | Fetching, sorting and showing took turns. It uses only a turn that no other feed wants, and the pages are shared as before. |
| Late pages are sorted out on the thread that follows the log. | Each held up a thread that serves submissions, for 10 ms or more. |
| The archive says whether an entry comes with all its parties' brokers. | The gateway went through every entry's legs once to find that none was lacking. |
| A stretch is weighed once, and freed outside the lock. The directory is locked for writing only when there is news. | Every thread that serves calls takes both locks, and a writer waited for readers that had lost their cores. |

We did not build showing on several threads, which the first three changes made needless. More memory would only have put the fall off.

## Measured

One burst before, of 25 s, and one of 40 s after the first five changes, on the same crowded machine. The first three were timed only together.

| | before | after |
|---|--:|--:|
| showing and encoding an entry, by the clock | 6.7 µs | 3.0 µs |
| the feed's greatest lag, at readings 2 s apart | 4,700,000 transactions | 48,000 |
| late pages | 6 a second | none |
| feeds: median, p99 and longest, ms | 107, 4,751, 16,253 | 79, 528, 745 |
| small brokers' submissions: p99, ms | 692 | 639 |

A page's age counts from when its first entry was sequenced, so the feeds' p99 now follows the submissions' own. A later run, in which those were quicker, had 50, 175 and 215 ms.

No page was late in those runs, so we timed catching up by itself. One feed read 700,000 transactions from the past as server-sent events, three times, on four busy cores. *After* has all the changes.

| | before | after |
|---|---|---|
| MB a second | 50, 40, 46 | 63, 61, 63 |
| the gateway's processor time for an entry, µs | 5.2, 5.3, 4.6 | 3.6, 3.3, 3.8 |

A second venue gave 50, 54 and 63 MB a second after. What the last two changes gain by themselves was not timed.

## What still stands in the way

**The broker's 64 MB a second is now the limit.** That is 210,000 entries over gRPC, so at the peak of 174,000 a feed takes five seconds to make up for each that it lost. As server-sent events an entry has 520 bytes, and the limit of 123,000 is below that peak.
We left it, since it is what keeps one broker from filling a gateway's network. Such a broker can ask for `packed` entries.
