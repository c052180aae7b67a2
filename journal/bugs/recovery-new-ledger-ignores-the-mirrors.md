# `recover --new-ledger` did not ask the mirrors

**Found by** an independent test of the operator's tools, by a model.

**How it showed.** The ledgers' disks and one old file of `transactions/` were lost. Three mirrors had every body and were listed as `whole`, but `recover --new-ledger` refused with every flag.

**Cause.** The mirrors were asked only for headers that were read from the ledger, which was empty. The backup had the same headers.

**Fix.** A batch that the ledger has not anchored is asked for by the venue's own header, and so is its annex. The venue's headers now vouch for as far as they go on without a gap. Only the first beyond the ledger's end did, so the mirrors' transactions would have passed for unsigned ones.

**Test.** `a_new_ledger_takes_a_lost_file_from_the_mirrors_with_its_streams`.

**Cost.** A mirror that listens and cannot be read now also stops a recovery that lacks the annex of such a batch.
