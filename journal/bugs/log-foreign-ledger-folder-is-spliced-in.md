# A ledger's folder of another history joins unnoticed

**Found by** the model that fixed the sequencers' case, on real processes, following a lead of an independent test.

**How it showed.** One ledger got its folder from a rehearsal that had appended other entries. All three were healthy, with two different chains between them.

**Cause.** Replicas compare one or two entries, which vouches for all before them only if entries are unique to a history. A sequencer's have a hash chain. But every idle slot of the ledger had the same bytes.
Our first try was noticed, as the poster had been running until both histories stopped.

**Fix.** Each entry ends with the time at which it was proposed. Older releases ignore those bytes, and compare them all the same.

**Test.** `a_disk_of_another_history_is_noticed_even_if_both_end_in_idle_slots`.

**Cost.** Six bytes an entry. Two histories that older releases wrote to their ends can still be confused.

**Why that has no small fix,** by reasoning. The last entries of those logs are equal byte for byte, so the replicas would have to compare something else: the last entry that is no idle slot, or the hash of the chain.
The first means reading back through an idle log without bound at every start, and equal appends can still follow different notes. The second is a new message, which older peers do not send. Both change who may join. The gap closes once either history has an entry of this release's at an index that both reach.

**Closed** once no older peer had to be served: [an older log is compared from its last append on](../an-upgrade-is-one-stop.md#comparing-the-ledgers).
