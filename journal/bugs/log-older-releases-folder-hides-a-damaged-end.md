# `resume` drops a payment at the damaged end of an older release's log

**Found by** an independent test of the log's fixes, by a model.

**How it showed.** One sequencer was lost, one lagged, and the third's last entry had a flipped bit. 0.4 had written the folders. `resume --confirm` dropped that entry, which had been acknowledged.

**Cause.** Such a folder has no [high-water mark](../knowing-where-a-log-ended.md), so all damage at its end passed for a torn write.

**Fix.** Opening it saves how far the damage may have reached, in `doubted-end`. Until it has copied that much, the disk starts cold only if the others can do without it, or if every awaited disk is present and has taken part.

**What did not work.** To count such a disk as empty would let one power cut tear a majority, and stop a venue as it is upgraded. We first took rubbish for one lost entry, and a lagging peer that had this one then cleared the doubt.
We also judged who was present by the latest answers, but joined by an earlier census, and so left out a disk that had just returned. The test caught that.

**Tests.** `an_older_releases_log_with_a_damaged_end_makes_no_majority_with_one_that_lagged`, and `an_older_releases_logs_start_by_themselves_though_a_power_cut_has_torn_them_all`.

**Cost.** A true torn write in such a folder, together with a lost machine, can need `recover` where `resume` used to do.

## An end that is lost with no sign

An end that was zeroed, cut at an entry's edge or deleted has the same bytes as a log that was never longer. We first left that open, since to refuse such folders brings back no entry. But `resume` then gave acknowledged numbers to other payments, where `recover` would have told the brokers.

**Fix.** Any one log without a mark is assumed to have lost its end. The others must make a majority without it, or every awaited disk must be there. Replicas, `resume` and `recover` all go by that, and `resume` does so for nodes that still run the older release too.
Rolling upgrades, and cold ones with every disk, ask nothing. Otherwise `resume` needs `--trust-old-folders`, and `recover` says that later transactions may have been acknowledged.

We thought of trusting two logs that end at the same entry. But in the tests' scene they do: the damage takes just what the lagging one missed.

**Tests.** The three `an_older_releases_log_whose_end_was_…`, which failed before, and three more in `lost_ends.rs` for what must still go on and for `recover`. On real processes, folders of 0.4 and of 0.5.0 went through rolling and cold upgrades, and through a lost and an emptied third.

**Cost.** If a disk is lost in the very stop in which a venue of three is upgraded, it needs the operator's word, where an empty third used to do. A recovery from two such folders of three voids the keys.
Two logs that have both lost their ends with no sign still pass, as two old disks would.
