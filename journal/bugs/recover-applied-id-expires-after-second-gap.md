# A second recovery forgot that ids were lost, and an applied one was called `expired`

**Found by** an independent test of backup and restore, by a model. A first recovery took a payment from the base ledger, without its id.
A second had only the Parquet tables and the first `plan.json`. The resend then got `expired`, which invites a second payment.

**Cause.** A batch's annex counts its ids, so the replay saw that some were missing. But it believed that only of stretches that it knew to have come from the base ledger, and that list was lost with the store.

**Fix.** The annex of a whole batch is always believed. Only a batch that now ends sooner still needs the list, since it also lacks the ids of transactions that were not kept.
The other hint was to assume that everything was lost whenever any file names an unknown generation. That would close the streams of 0.4's batches for no reason, so we did not try it.

**Test.** `answers::an_id_from_a_gap_stays_unknown_though_the_next_recovery_has_only_the_tables_and_the_first_plan`.

**Cost.** None.
