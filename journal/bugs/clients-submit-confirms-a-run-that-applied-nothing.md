# Two runs of equal files both said "Confirmed", and one had applied nothing

**Found by** an independent test of the clients, by a model.

**How it showed.** Each confirmed 20 payments, and 20 were made in all. An empty file said "Confirmed 0".

**Cause.** The report went by the stream's length at the start.

**Fix.** It counts the requests that were not replayed. With none, it says that another run sent the file.

**Test.** `a_run_whose_lines_another_applied_does_not_call_them_confirmed`.

**Cost.** None.

**What failed, and what is left.** If a copy of its own went unanswered, a run cannot tell whose was applied, and still says "Confirmed".

**The second fix.** It says "Confirmed" only if the venue took some request of its own for new. So a short file whose only answer was lost now gets the more careful words too.
The test is `a_run_whose_own_copy_went_unanswered_does_not_call_anothers_work_confirmed`.
