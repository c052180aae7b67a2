# From old copies of the logs, `recover` called a struck request certain

**Found by** an independent test of backup and restore, by a model. The sequencers' disks were copied between a slow request and its strike.
Without `--folders`, `certain_through` covered the 60 struck transfers, whose numbers another broker had been given.

**Cause.** The replay asked whether the logs were a majority with no sign of age. Copies of one moment have no such sign. The report's `is_end_known` also asked for the operator's word, and this place did not.

**Fix.** A strike may be lost unless the operator has said `--folders current`. The request is still kept, as nothing shows that it was struck, but after `certain_through` and with `may_keep_struck`.

**Test.** `prefix::nor_is_one_that_is_struck_after_all_the_logs_were_copied` rehearses at 200 moments, and holds each to what the venue went on to do.
At fixed intervals, even 800 of them never fell between a request and its strike, so it waits for objections.

**Cost.** Without that option, brokers of a venue with rules reconcile a few more transactions.
