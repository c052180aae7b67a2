# An idle venue's bill

A bucket with versioning gained half a million versions a day from a venue that did nothing, since six nodes each overwrote a lease every second. S3 also charges for each call.

We counted calls at a small S3 server, for 13 minutes after three transactions, with the default slot, three archives and three sequencers. We expected to find only leases. Most calls were something else:
each archive read the same few files back, 20 a second, for ever. Its pace had a bound in bytes, which a small store never reaches.

| calls a minute | before, first minutes | after, minute 13 | by |
|---|--:|--:|---|
| leases: a `PUT`, a `HEAD` and two listings each | 1,440 | 156 | every 5 s, which alone would give 288; and sequencers leave it to the archives |
| reading the tables back | 3,500 | 7 | a rest between rounds |
| reading the backup back | 600 | 96 | the same |
| looking where the backup and the tables end | 300 | 15 | a longer period |
| of all those, writes | 360 | 39 | |

These are counts from one run each. The listings of `owner/` are shared out by what causes them.
Threads and memory of all nodes together were level in both runs. Open files rose from 498 to 504, and from 496 to 514. In a third run, of 12 minutes, the only new ones were a segment of the log at each sequencer. We have not watched for longer.

## The rests

[One back-off](../crates/core/timing/src/idle_backoff.rs) serves all four pollers: a tenth of the time since the last transaction, failure or damage, up to a bound. A fixed long rest would have been simpler, but would also slow the check of a venue that trades,
whose archives prune what they could have mended from. The price is that damage in a venue that has been idle for hours is found up to 10 minutes later. A file that fails a read is still checked at once.
A store so large that a reading takes hours is still read nearly all the time, at 4 MB a second.

## The lease

A write does four jobs, and each bounds how seldom it can be.

| job | how it is kept |
|---|---|
| It stands in for a silent ledger. | A term is 60 s and counts from the write, as before. With both away, trading may pause 5 s sooner. |
| It shows `recover`, which watches for 10 s, that the venue runs. | A sequencer takes over within 2 s of the archives' silence. A test kills them at each phase of their period. |
| It reads the store's clock. | A reading now lasts 7 s, and counts only if it came within 3 s. |
| It finds a successor's mark within a second. | A venue that trades writes its backup every second, and now stops when that meets the mark. |

No writes at all would need `recover` to put a question into the store, for the nodes to answer. But then a refused recovery would change the store, the nodes would poll for the question instead, and the clock would go unread.
Writing every 20 s would add 15 s to every recovery. We built neither. So 56,000 versions a day remain, and the guide gives the lifecycle rule.

## A false alarm

With fewer random draws, seed 124 of the simulation took another course, and reported a stale answer about a stream. We suspected the slower polling. But the answer was right. A forgotten stream takes three calls,
and the simulated client recorded the read as sent when the last began. So the checker demanded writes that were acknowledged while the read was under way. It now records when the first call was sent, and still holds each call to its deadline.
