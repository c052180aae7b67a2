# Slow disks bring copies and elections

**Found by** an independent test of the full book under faults, by a model, together with [the bound on a sync](log-slow-followers-take-256-kib-a-sync.md).

**How it showed.** Once commits were late, gateways sent everything again to every sequencer, and the leader resigned nine times in 5 s. Refusals outlasted the fault by 14 s or more. On one machine, 2,048 bundles were sent again 10,907 times.

**Cause.** Nobody could tell slow from lost. Each remedy for a loss then gave the slow followers more to do: an election costs each of them several syncs, and the new leader appends once more all that was in flight.

| who | took this | for this | and now |
|---|---|---|---|
| a gateway | a late commit | a lost bundle | The leader says with each pong which bundles it holds. While it has the oldest, nothing is sent again. Followers get bundles only to relay. |
| a leader | a gateway's silence while the log was full | a gateway that no longer waits | It keeps the bundles until there is room. |
| a leader | 60 ms of its followers' silence | a lost quorum | It falls silent itself, says so once, and names no leader to the gateways. Followers that are awake replace it. Those that were syncing answer, and it goes on. It resigns after 1.2 s, or at once if a peer asks for votes or its quorum has stopped. |
| a follower that wakes | a gateway's old word that work waits | a stalled leader | It ignores such word for one heartbeat. |
| a leader | pongs that waited for a slow sync | its own slowness | It takes those syncs off the round trip. |

**What we had wrong.**

- The gateway first asked the leader what it holds, at each timeout. The answer can go with the pongs, which needs no question.
- With the silent leader alone, 20 stalls still brought one election, which we put down to the ranking. We first had the leader ignore every ping from before the end of its silence. That failed the test of far replicas, where a failover then took 3,346 ms instead of 1,614.
  A ping that comes during a long sync is answered after the next, which may be quick, so the long one was never reported. A pong now gives the slower of the last two.

**Not built.** A new leader still appends the bundles that its predecessor left uncommitted a second time, and the readers drop them. It would have to decode its log's end first, which would slow every failover. A gateway's requests to the resolvers for missing answers are unchanged too.

**What it gains by itself,** beyond the larger batches, in the same runs of 1,500,000 transactions with syncs of 100 ms. The gateway's and the leader's changes went in together, and only their tests tell them apart.

| | refused or unknown | bundles sent again | terms | resignations | median wait in the 16th second, ms |
|---|---|---|---|---|---|
| neither | 42,264; 982,893; 610,342 | 1,363; 10,907; 773 | 5, 9, 3 | 2, 4, 2 | 754; no result; mostly refused |
| larger batches | 0 | 784 | 6 | 2 | 430 |
| both | 0; 0 | 2; 14 | 1, 2 | 0, 0 | 1,122; 299 |

The machine was crowded, so the waits are rough. In the run with 1,122 ms a follower's turn took about 350 ms, and we did not find out why. Nor do we know the cause of the one election that is left.

**Tests.** The last three in [slow_disks.rs](../../crates/platform/replicated-log/tests/log/slow_disks.rs) count elections. `a_gateway_sends_no_copy_of_a_bundle_that_a_slow_leader_holds_but_repeats_one_that_was_lost` and `a_gateway_proposes_bundles_to_no_follower_however_late_they_are` count copies.
The sequencer has `the_leader_says_which_bundles_it_holds_while_they_wait_for_their_commit` and `bundles_that_find_the_log_full_wait_for_its_slow_followers`.
`a_lost_file_is_not_filled_with_the_entries_that_it_overruled` got a further term by pausing a follower for 400 ms, and now waits for the resignation.

**Cost.** Two new messages. A leader that is heard but hears nobody is replaced a few round trips later than before. A dead one is replaced as soon as ever, unless its heir has just woken from a stall, and then within the plain timeout.
