# From old copies of the logs, `recover` called a struck request certain

**Found by** an independent test of backup and restore, by a model. The sequencers' disks were copied between a slow request and its strike.
Without `--folders`, `certain_through` covered the 60 struck transfers, whose numbers another broker had been given.

**Cause.** The replay asked whether the logs were a majority with no sign of age. Copies of one moment have no such sign. The report's `is_end_known` also asked for the operator's word, and this place did not.

**Fix.** A strike may be lost unless the operator has said `--folders current`. The request is still kept, as nothing shows that it was struck, but after `certain_through` and with `may_keep_struck`.

**Test.** `prefix::all_the_logs_together_rule_out_a_later_strike_only_if_they_are_said_to_be_current` rehearses at 200 moments, and holds each to what the venue went on to do.
We wanted it to meet an end that proves false, and it never did, not at 800 moments nor right after each objection. Probably the struck request is sent again and gets the same numbers.
So it demands only that such ends are called uncertain. The first case, on real processes, passes.

**Cost.** Without that option, brokers of a venue with rules reconcile a few more transactions.
