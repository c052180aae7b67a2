# One lost old file prevented any recovery of a venue that publishes nothing

**Found by** a review of `recover`, by a model. With `--publish never` and no mirror left, a lost file of `transactions/` made it refuse, though a snapshot and the backup had the whole book.

**Cause.** In a history of under 50 million transactions it always made lost files again, and had no source for this one.

**Fix.** The refusal names `--accept-lost-tables`, which treats the history as it would a long one: the file is reported, and stays lost. That is not the default, as a mirror may only be out of reach.

**Test.** `answers::an_old_file_of_the_tables_that_no_mirror_can_replace_may_be_given_up`.

**Cost.** A new mirror cannot fetch the lost batches and so signs nothing. The venue must go on with `--publish always`.

**Left open.** If that run's manifest in the index is lost too, it still refuses, since the new archives could store nothing. That is [the hole at which a running venue waits](store-live-hole-stops-storing.md).

An independent test of this fix, by a model, saw `pruned` say that the base ledger has the lost entries. The message no longer claims that. Its `next` is still where the archives' own files begin, and can pass over entries that can be read.

**Why no mirror refills.** A mirror's signature says that it has this body and all before it, and the given-up bodies exist nowhere. So no true certificate of today's form can be made again, and a mirror that skipped them would sign a falsehood.
It would take a certificate that names its first batch, which every auditor must learn to read. `known_issue_mirrors_certify_again_after_a_file_was_given_up` shows the stop.
