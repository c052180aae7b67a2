# A leader keeps resigning beside a slower disk

**Found by** an independent test of the operator's tools, by a model.

**How it shows.** One of three sequencers is down, and the other follower takes 400 ms for a sync. 30 s brought 67 terms, and none of 128 payments was acknowledged. With the leader's disk as slow, all were. Nothing is lost.

**Cause.** A follower is silent while it syncs. [A leader allows for that](log-leader-misjudges-slow-and-hung-disks.md) by its own last sync, so one with a quick disk takes each of the follower's for a lost quorum, and resigns. Its log is the longer, so it is elected again.

**What we tried.** Each row is the same 30 s on real processes, on a busy machine. A payment is sent 0.2 s after the last one's answer.

| | terms | acknowledged | not |
|---|--:|--:|--:|
| as it was | 67 | 0 | 129 |
| A follower whose last sync took 20 ms writes behind, and holds back only its acknowledgements. | 67 | 0 | 129 |
| That, and pings say what a sync takes, so a candidate waits for its voters. | 9 | 22 | 0 |
| The pings alone | 10 | 23 | 2 |
| The pings, and a leader waits by them too | 9, 22, 19 | 24, 10, 15 | 1, 1, 2 |
| **The same in the pongs** | 2, 2, 2 | 33, 32, 33 | 0 |

**Our wrong guess** was the cause above, and so the second row. A vote must be synced before it is sent, however entries are written. So after the first resignation no candidate waited long enough to be elected, and there was never a leader to write behind.
Pings failed because they go by waking time, of which a slow follower has 20 ms in each turn. So its last word expired. A pong goes out in every turn.

**The fix.** Each pong says what its sender's last sync took. A candidate and a leader allow three times that of the slowest disk that they need for a quorum. One slow disk among three therefore changes no timeout while the others are up.
The first slow sync still costs one election. Writing behind on followers was taken out, as it gained nothing and bore on safety. It is in the commit "Have a candidate wait for voters whose disks are slow", where it passed 800 storms.

**Test.** `a_candidate_and_then_a_leader_wait_for_a_follower_whose_disk_is_slower_than_theirs`, in [stalling_disk.rs](../../crates/platform/replicated-log/tests/log/stalling_disk.rs). That commit has the script for real processes too.
