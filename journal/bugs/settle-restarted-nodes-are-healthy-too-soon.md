# A restarted archive or referee is healthy before it can do its job

**Found by** the black box's `endurance` and `upgrade`, and by an independent test of the core, by a model.

**How it showed.** In `endurance`, all nodes restarted 4,087,429 transactions into a segment. On starved cores, `published` was still there five minutes later.

We repeated it with 2,500,000 of `plain`, with the whole venue on three cores. Each archive answered 200 within 0.4 s. So a rolling restart took a second, and the next payment was final after 11.2 s, at slots of 300 ms. An emptied referee answered 200 after 0.1 s, and had caught up after 13 s.

**Cause.** The codec's model spans a segment and is not saved, so an archive compresses the segment again before it offers a body. The poster's health waited for that. When the work moved to the archives, the check did not. The referee never had one.

**Fix.** After a start, an archive is unhealthy until it has compressed what is final, and a referee until it has verified that. An archive that has had nothing to compress for 4 s, as without the base ledger, does not wait. Nor does one that was healthy before `activate 2`.
With 2,300,000, the payment after a rolling restart was then final in 1.4 s.

**Tests.** `a_restarted_archive_is_unhealthy_until_it_has_compressed_what_is_published` and `a_referee_that_starts_is_unhealthy_until_it_has_verified_what_was_final`.

**Cost.** That rolling restart took 10 to 13 s for each archive, and 7 s for the referee. A referee without its disk is unhealthy until it has executed the whole chain. `up` waits up to 10 s for them.

**Wrong guess.** We first took an archive to be stuck if its marks stood for 4 s. One slow job looks the same.

## What remains

If all archives restart together, publishing still waits. Compression took 2.4 to 3.7 µs of a core for a transaction, and one archive alone needed 10 s in all.
We did not time a full segment. At that pace 4,000,000 take 17 s, and [11,000,000 of `national`](../checking-by-the-anchored-hash.md) at 10 µs would take two minutes.

Restarts can starve it for ever. With each archive killed every 6 s, nothing became final in 40 s. The posters then said at `/health` that `final` stands still, which takes them 10 slots and at least 30 s.

We built neither cure. Shorter segments change the bytes that all releases must agree on. Saving the model needs a new format on disk, where a mistake would make an archive's stream diverge.
