# A late receipt passed once the log was pruned beyond it

**Found by** an independent test of the fix for late receipts, by a model.

**How it showed.** The disks and the store went back while a gateway was paused. The venue traded and pruned, and the gateway woke. Every node was healthy, and a paid id was `not_found`.

**Cause.** "Cannot compare" counted as a match. It cannot count as a fork either, since an honest gateway that was long away shows just such a receipt.

**Fix.** A receipt names its signer and that one's incarnation. A sequencer joins only once it holds all that was committed before, so no earlier incarnation can have signed beyond where its log then ended.
A receipt that does so proves a loss, with no hash. Each sequencer is shown the last receipt that it gave, as a peer that cannot judge would otherwise replace it first. A difference that was found also stands once its entry is pruned.

**Not chosen,** by reasoning. We first meant to sign a time, as the log's never goes back. But the leaders' stamps do, after a jump of the clocks is taken back, and that would stop an honest venue.
Terms prove nothing, as a restored log uses them again. Keeping every pruned hash for an absent gateway has no bound.

**Tests.** `a_late_receipt_for_a_pruned_entry_stops_the_log_if_that_was_put_back`, which fails without the fix, and `a_receipt_for_a_pruned_entry_stops_nothing_if_it_is_of_this_incarnation_or_forged`, in [sequencer.rs](../../crates/roles/sequencer/tests/sequencer.rs).

**Cost.** About 90 more bytes in a ping. No release has had receipts.

**Left open at first.** If every sequencer restarts again after the log has passed the receipt, none knows where the fork began. To save that point is not enough: after one disk is put back in an honest venue, its lost incarnations look the same.
The log itself would have to record its cold starts and keep them through pruning, which is a new format.

A later look, by reasoning, found no small fix either. No command runs in this scene, so there is no order to record, as `resume` [does](log-hung-left-out-ledger-takes-back-final-entries.md). And whatever the nodes wrote to their disks or the store was put back with them.

## After further restarts

[Epochs and floors](../epochs-and-floors.md) do not help, since they are put back too. But the objection above was to a saved point *without an order of lives*, and the peers already agree on one: they count only a replica's newest life.

**Fix.** A receipt names its signer's life, and each sequencer saves where the log ended at each of its joins. A receipt beyond where a *newer* life joined proves a loss.

- **It never stops an honest venue.** A life joins only with all that was committed before, and from then on its peers ignore older lives, which so learn of no later commit. Each saved join is thus true for ever, on whichever copy of the disk. After one disk is put back, the lost lives are newer than all its saved joins, and older than its next.
- **It needs lives that go on rising.** Restored disks would give the same numbers again, so a life's number is now at least the time of day. A wrong clock can make the proof miss, but cannot make it false, as the peers refuse a number that is not above the last.

**Tests.** `a_late_receipt_for_a_pruned_entry_stops_a_fork_whose_sequencers_all_restarted_again`, which was expected to fail before, and `a_late_receipt_is_judged_even_if_the_copies_were_from_several_lives_before_it`.

**Cost.** One more file is synced at each join, and a receipt has eight more bytes.

**What no fix can do.** Until the gateway returns, every node has just what it would have after a power cut at the time of the copy, from which the venue must go on by itself. So numbers are given out again before anybody can know, and the stop comes afterwards.

**What this one does not do.** It misses the fork if the log is pruned past the receipts, and besides *every* sequencer has lost the record of its first join after the restore: by an empty disk, by 4,096 later joins, or by a clock that was put back too.
Closing that would take a random name for each term in the log, kept through pruning. We did not build it.
