# A replica that caught up flooded a slow link

**Found by** an independent test of the log, by a model.

**How it showed.** Behind 50 Mbit/s, a restarted sequencer had 9 of 25 MB after a minute, and had been sent 357 MB.

**Cause.** It asked for the same 512 KiB after each election timeout, and the copies queued before every new range.

**Fix.** A source is asked again only once its range or a later word of its own has come, and the next source only after three times what the last range took. A plain backoff was rejected, as it would be longest just when a cut heals. The first attempt forgot a request's time when it gave the range up, so at 2 Mbit/s it never learnt how slow the link was.

**Test.** `a_replica_behind_a_slow_link_is_sent_little_more_than_it_lacks`, in [returns.rs](../../crates/platform/replicated-log/tests/log/returns.rs). It failed before the fix.

**Cost.** After a slow range, a source that dies is given up after as much as 15 s.
