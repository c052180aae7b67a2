# A restart before an empty disk is admitted leaves only `recover`

**Found by** an independent test of the log's fixes, by a model.

**How it showed.** One of three sequencers was excused, and a second was emptied and waited for `resume`. The third restarted with a sound disk, and `resume` then refused for good.

**Cause.** An empty disk could join only beside a replica that had run on, since one that has restarted may have an old disk. But the operator's order says just that it has not.

**First fix.** Under that order, whole disks may start the log if every quorum has one of them. The empty ones then join as before.
We thought of having the empty disk note that it had copied everything, but that would not help if the two stopped together.

**Tests.** `after_a_loss_an_empty_disk_can_be_admitted_though_the_only_whole_one_has_restarted` and `an_excused_replicas_disk_admits_no_empty_one`. The log's model has the rule too.

**Cost.** None. As before, an operator who confirms an old disk can lose what no witness holds.

**Undone.** The cost was not none. An independent test of the fix, by a model, had `resume --confirm` take back final entries of the base ledger, from height 3 to 1. A replica that an earlier `resume` had left out still had the older roster, by which its one disk covered every quorum. No disk had been put back, so the operator's word was true. The model leaves that case out. That is worse than a needless recovery, so the rule is gone from the code and the model.

**Second fix.** We built the idea that we had set aside. An empty disk that has copied everything from replicas that ran on, and that cover every quorum, saves its end in the file `filled`. It then holds all that its replica ever acknowledged, whoever restarts later.
`resume` counts it as whole while its log reaches that end, and the order makes it so. Without an order it still counts as empty. No single stopped disk's roster is trusted, and a running ledger's only [if no earlier order has replaced it](log-hung-left-out-ledger-takes-back-final-entries.md).

The first test had a second case, in which the whole replica stops at the moment when the other is emptied. That is what the survivors see in the scene that undid the first fix, so `resume` must refuse it. The excused replica's disk, or `recover`, is needed there.
`a_disk_that_an_earlier_resume_left_out_admits_no_empty_one` has taken that case's place, and `a_filled_disk_that_loses_its_end_before_it_is_admitted_is_empty_again` is new. The model has the rule as `Fill`.

**Cost.** One more file, until the disk is admitted.
