# On full cores, settlement fell ever further behind, and a restarted poster or executor never caught up

**How it showed.** When three of the black box's venues shared eight cores, settlement was late, and a poster was not healthy two minutes after the last fault. Each caught up when the load ended.

**Cause.** Posters, the referee, the executors' hashing and the writing of the tables ran at [a low priority](../background-work.md), which gives a tenth of what another thread gets. On full cores that can be less than they need, and the brake does not wait for posters at all.
We ran a venue at 10,000 a second on four cores beside twelve busy loops, and restarted a poster and an executor. After 35 s neither was healthy, and `final` was 320,000 transactions behind and falling further. In 0.3, which has no memos, it was 307,000.

**Fix.** The referee runs at the usual priority. Posters, hashing and the tables do while they are *late*: [a poster](ops-posters-make-trading-late.md) whose next entry would not be as full as it could, an executor that has just started, has two more batches waiting or can take no more writes, and an archive with more than one range to store.
A thread cannot take its priority back, so a [task](../../crates/platform/disk/src/task.rs) has a second thread for that. In the same trial the executor was healthy within 5 s and the poster within 20, and `final` stayed 13,000 behind.
Checkpoints, snapshots, the merging of the index and the checks of the store still yield always. No time is promised for them.

**Test.** `every_role_runs_at_the_priority_…` in [up.rs](../../crates/cli/tests/operations/up.rs), `hashing_yields_to_other_work_…` [beside the shard](../../crates/roles/executor/src/versioned_shard.rs), `storing_yields_to_other_work_…` [beside the writer](../../crates/roles/history/src/writer.rs),
and `a_task_runs_at_a_lower_priority_…` in [disks.rs](../../crates/platform/disk/tests/disks.rs). They show which priority is chosen, and starve nothing.

**Cost.** While these roles are late on busy cores, brokers wait longer. At first posters had the usual priority all the time, which [made trading late](ops-posters-make-trading-late.md).
