# Readers kept a lost ledger's revision

**Found by** an independent test of the operator's tools, by a model.

**How it showed.** After the ledgers had gone on from a survivor that lagged, gateways gave `final` 14,370 while the ledger had 2,955, and then stood still for as long as it had lagged. A referee that was paused meanwhile never read a challenge that had a lost note's number. All were healthy.

**Cause.** The revision was a plain count, and readers kept the head with the highest. Two of them noticed a loss, but only by a lower count in answer to a fresh question.

**Fix.** The count has no order any more, so such a comparison does not compile. `Head::revision` gives the epoch, the count of writes and the slot, in that order.
A head has a checksum of its notes, so a reader sees that they are others. The chain's tail begins afresh then and at each epoch, and with it the verdicts, the postscripts and the compression. So no node needs a restart after an accepted loss.

**Wrong guesses.**

- *The epoch and the count are enough.* Empty slots are not saved in the floor, so an idle venue's ledgers can lose them with no new epoch, and the gateways would have stood still as before. So slots count last, and the next write outranks them.
- *Then a lower revision still shows every loss.* A survivor can have more writes and fewer slots. An older test of the lease showed that, so its check looks at the slot too.

**Not chosen.** To have the referee begin afresh at each epoch. Most epochs lose nothing, and each would cost it up to 20,000,000 transactions again.

**Cost.** Each epoch has the archives, posters and sequencers read the notice board again.

**Tests.** `stages_follow_a_ledger_that_has_lost_entries_or_empty_slots`, `a_referee_reads_the_notes_that_come_in_the_place_of_lost_ones`, and the test of [ledgers that outran the floor](settle-old-ledgers-outrun-the-floor.md).
