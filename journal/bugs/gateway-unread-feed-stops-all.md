# A listener that did not read stopped every broker's feeds

**How it showed.** One broker opened three feeds and read none. No other feed at that gateway could catch up, and repeats with legs failed, while `/health` said 200.

**Cause.** A feed is polled only while its listener reads. Its future held the gateway's one turn for fetching the past, and one of its broker's two permits for lookups.

**Fix.** A task of its own queues for both and holds them. It runs in a share that is never held back, so a broker that is over its bandwidth cannot slow it either. It ends when nobody waits for it.

**Test.** `a_listener_that_stops_reading_amid_a_fetch_holds_up_no_other` in [feeds.rs](../../crates/cli/tests/api/feeds.rs).

**Cost.** An unread feed may keep one fetched stretch in memory.
