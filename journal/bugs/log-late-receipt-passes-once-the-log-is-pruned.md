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

**Left open.** If every sequencer restarts again after the log has passed the receipt, none knows where the fork began. To save that point is not enough: after one disk is put back in an honest venue, its lost incarnations look the same.
The log itself would have to record its cold starts and keep them through pruning, which is a new format.

A later look, by reasoning, found no small fix either. No command runs in this scene, so there is no order to record, as `resume` [does](log-hung-left-out-ledger-takes-back-final-entries.md). And whatever the nodes wrote to their disks or the store was put back with them.
