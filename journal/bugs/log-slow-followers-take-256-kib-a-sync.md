# Slow followers take 256 KiB a sync

**Found by** an independent test of the full book under faults, by a model.

**How it showed.** With syncs of 30 ms on both followers, at 220,000 a second, nothing was executed for 5 to 7 s, and 2,400,000 outcomes were unknown. On one machine it took syncs of 100 ms and 60,000 a second. Nothing was lost.

**Cause.** A follower syncs in every turn, and a turn read 256 KiB of a connection. Two more fixed bounds stood behind that one, and none knew how long a sync takes.

| bound | was | is |
|---|---|---|
| a turn's reads of one connection | 256 KiB | that for each millisecond of the last turn, until all connections have brought 8 MiB |
| appends on their way to a follower | 64, or four large ones, for two syncs | also one for each millisecond of its sync, up to 12 MiB |
| what a restarted replica copies for each sync | 512 KiB | that for each 5 ms of its sync, up to 3 MiB |

The ledgers share all three, and the mirrors the first. The archives have none of them: another thread syncs all the blocks that wait, up to 64 MiB.

**Not chosen,** by argument alone.

- Larger turns for every role. A resolver's or an executor's long turn is work, so each would make the next one longer.
- Followers that write behind. That [was built once](log-leader-keeps-resigning-beside-a-slower-disk.md), and bears on safety. It would have needed the larger window too.

**What it gains by itself.** These are runs of 1,500,000 transactions on four cores of a crowded machine, with syncs of 100 ms on both followers from the eighth second.

| | refused or unknown | terms |
|---|---|---|
| before | 42,264; 982,893; 610,342 | 5, 9, 3 |
| larger batches | 0 | 6 |

A second run of the new code is left out, as the machine did not carry the load even before the fault. The old code's best run may owe that to an election, which can give the lead to a slow disk.

**Tests.** `a_replica_whose_syncs_are_slow_is_handed_megabytes_for_each_but_never_without_bound` in [links.rs](../../crates/platform/runtime/tests/links.rs), and the first two in [slow_disks.rs](../../crates/platform/replicated-log/tests/log/slow_disks.rs). Each counts the bytes of a sync. With the window alone as it was, a simulated sync of 100 ms stored 1.3 MB of the 3 MB that came meanwhile, and one of a recovery 0.5 MB.

**Cost.** A replica may hold 8 MiB more, and a leader may queue 12 MiB for a slow follower. A request for a range now names its size. A sync still stores at most about 6 MiB, or what the sockets' buffers hold if that is less.
