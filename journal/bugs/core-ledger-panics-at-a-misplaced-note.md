# A ledger panics at every start if a record is misplaced among its notes

**Found by** an independent test of the core, by a model.

**How it showed.** A block of another of its files was written over `notes`, and the ledger never started again.

**Cause.** A sound checksum was taken to show that the record was the next note, and its number was then asserted.

**Fix.** A record with another number or length discards the checkpoint, like any damage. So does a final entry that points at no append, which was the other panic in those files.

**Test.** `a_checkpoint_is_discarded_if_an_intact_record_stands_in_the_place_of_a_note`.

**Cost.** None.
