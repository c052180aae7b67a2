# `audit` passed a venue that was halted for a false root

**Found by** an independent test of faults in memory, by a model.

**How it showed.** Under a backlog it said `ok` after 3 of 9 batches, with the verdict on batch 9 on the notice board.

**Cause.** The halt stops that body from ever being posted, and the audit did not read verdicts.

**Fix.** The report has `halted_batch`, and an audit that has not executed that batch exits with 2. One that has executed it and found it right stays `ok`, with a warning: that is how a mistaken referee is found out.

**Test.** `nothing_is_ok_or_proven_or_awaited_beyond_a_halt_whose_batch_was_never_published`.

**Cost.** The notice board is read once more.
