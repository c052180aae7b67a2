# A sequencer that is listed but not started costs a spare

**Found by** an independent test of the replicated log, by a model.

**How it showed.** With five listed and three running, the loss of one stopped trading, though the log had a quorum and its leader was healthy.

**Cause.** A stamp needed the clocks of most *listed* sequencers, and nothing is appended without one.

**Fix.** The clocks take their peers, and so their quorum, from the voters of the log's roster in every turn. The gateway's brake for full disks had the same mistake, and now counts the voters that the leader reports. That costs nothing.

**Tests.** `newcomers_that_have_not_started_are_not_needed_to_tell_the_time` and `one_full_disk_of_three_brakes_nothing_while_newcomers_have_yet_to_start`.

**What remains.** A census still needs answers from most of the listed replicas, since an old disk's roster may be from a time when there were far fewer. So if those two both restart, they wait for a newcomer or for `resume`.
We weighed dropping that rule when one of the two has run on. But a replaced process and one old disk, which are a minority of five, could then go on under the roster of three. [We have since dropped it](log-listed-newcomers-cost-the-spare.md) for that case.
