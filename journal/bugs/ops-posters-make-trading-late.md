# At the usual priority, posters made trading late on full cores

**How it showed.** [To keep settlement from starving](ops-settlement-starves-on-full-cores.md), posters were given the usual priority. We ran every role on four cores at 25,000 a second, which kept 3.8 of them busy, and changed only that.
At the low priority, the p99 was under 200 ms in eight of nine runs, and at the usual one in two of eight. The machine was shared, and noisy.

**Cause.** Under a backlog, each poster compresses an entry's worth at the start of every slot. For about a second it then took a whole core from those that brokers wait for.

**Fix.** A poster [compresses at the low priority](../../crates/roles/poster/src/pace.rs) unless it is late: unless headers are posted whose bodies it has not compressed, and its next entry has room for them.
It also hurries for a while after one frame has taken a twelfth of a slot, since it could miss its turn during another. The p99 was then under 200 ms in six of seven runs.
Refusals of 0.5% to 1.1% came in one run at the low priority, three at the usual one, and two with this fix. We did not find their cause.
Beside twelve busy loops, `final` still fell no further behind.

**Test.** `compression_yields_unless_it_is_late_…` in [pace.rs](../../crates/roles/poster/src/pace.rs), and `work_at_a_low_priority_…` in [kernel.rs](../../crates/server/node/src/process/kernel.rs). They show which priority is chosen, and starve nothing.
`a_poster_that_keeps_up_compresses_in_the_background` has a whole poster do so. No test watches a poster's process for it, but the lints fail if nothing uses `at_low_priority`.

**Cost.** On full cores settlement lags more than it would at the usual priority. A thread is started for each frame that yields.
