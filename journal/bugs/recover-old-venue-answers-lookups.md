# After a take-over, the old venue answered lookups

**Found by** an independent test of recovery, by a model. It was what remained of [a bug of resends](recover-old-venue-acknowledges-resends.md).

**How it showed.** A broker that could still reach the old venue found a request there by its id, though the successor had not kept it.

**Cause.** Only repeats needed the lease. The log, the feed and statements show the same requests.

**Fix.** [The check that every read passes](../one-check-for-every-read.md) asks for the lease as the answer leaves. A gateway that has just started or woken waits 1.5 s to hear of it. The status and queries with `min_seq` are exempt: they are promised without sequencers, and show no request.

**Test.** `after_a_take_over_the_old_venue_shows_only_its_status_and_queries_with_min_seq`.

**Cost.** History cannot be read while the store and the base ledger are both away, or at a gateway that reaches neither a sequencer nor an archive with a store.

Our first version asked for the lease even before a final refusal, which shows nothing. A test of unknown keys caught that.
