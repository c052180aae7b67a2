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

## Naming each leader's entries

Both fixes above inferred a fork from lives, clocks and saved joins, and each left cases in which "cannot compare" still counted as a match.

**The wrong answer.** A broker is told that it paid. All disks and the store go back, and the id is `not_found`, or pays again. Only the absent gateway knows. It returned, its receipt passed and was replaced, and the venue went on with every node healthy.

| option | why not, or why |
|---|---|
| Ask the archives or the store for the hash | The archives prune too, and the tables, which stay, have no hash of the log. Batches' headers say nothing of entries after the last seal. |
| The gateway stops or restarts when nobody can check | That stops honest gateways, or forgets the only evidence. The other gateways go on answering. |
| Share the joins among the sequencers | It still rests on clocks, and on who signed. |
| An entry that lists all terms | It grows, must be found by each new leader, and must be appended again before each pruning. |
| **A name for each leader's entries, in their hashes** | It is exact, and no entry, block or backup changes its format. |

These were weighed by reasoning. Nothing was timed.

**Fix.** The second half of an entry's hash names its *stretch*: the first index that this leader appended in its term, and a random number. A leader appends one entry at an index, so two logs that have the same stretch there are the same up to there.
Each entry already has the hash before it, so a stretch's first entry names its parent. [Sequencers keep those pairs](../../crates/roles/sequencer/src/lineage.rs) for ever, and walk back from their last commit to the receipt's index.
A pair is true in every history, so it can be taken from any peer or old disk, and none can stop an honest venue. A sequencer with an empty disk asks its peers. Until it can judge, it passes nothing, and the gateway keeps its receipt.

**It deleted** the file of joins and its limit, the signer and the life in a receipt, the gateway's receipt for each sequencer, the rule for spares, and all reliance on clocks.

**Tests.** `a_late_receipt_for_a_pruned_entry_is_judged_after_every_disk_was_replaced` and `a_late_receipt_for_a_pruned_entry_is_judged_by_sequencers_that_did_not_sign_it` both failed before.

**Cost.** The hash keeps 128 bits of digest. It guards against accidents, and nobody but the leader could ever compute it. The file grows by at most 40 bytes for each term, and is synced at the first pruning after one.

**What it does not do.** If every sequencer loses a pair while the log survives, an older receipt is neither passed nor a proof: the sequencers log that, and give that gateway no other until it restarts.
A leader whose *memory* is put back with the disks, and which keeps its term, goes on in the same stretch, so that fork shows only until the entry is pruned.
