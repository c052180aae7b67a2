# A new feed said `caught up` without an acknowledged payment

**Found by** an independent test of the core, by a model. An earlier record of calls had shown it once.

**How it showed.** With no fault, and any other feed open, 71 of 300 feeds that were opened just after an acknowledgement said `caught up` before they gave that payment. The entry followed, so none had a gap.

**Cause.** The mark went by the gateway's shared view of the log, which is [up to 50 ms old](gateway-feed-says-caught-up-before-the-end.md), and a feed's first heartbeat is due at once.

**A first fix, undone.** We had a majority say where the log ends, once for each feed. An independent test of that, by a model, found two regressions. Nearly full disks refuse such a barrier, so a new feed never got the mark, and its client gave up at a later restart. And each poll is a new feed, so one quiet poller added an object to the backup every second.

**Fix.** A feed's first batch never has the mark. The next heartbeat comes a second later, by when the view has been renewed many times.

**Test.** `a_new_feed_gives_what_was_acknowledged_before_it_says_that_it_has_caught_up`, in [feeds.rs](../../crates/cli/tests/api/feeds.rs).

**Cost.** A new feed says `caught up` a second later.

**What remains.** A gateway that is cut off, or has lost every archive, says `caught up` for about a second more, or two under load. A barrier for each heartbeat would end that, but each quiet feed would then add an entry to the log every second, and to the backup. The feeds would have to share one beat, which we did not build. [Its script](../../tests/known-bugs/gateway-cut-off-feed-is-caught-up-for-seconds.py) is expected to fail.
