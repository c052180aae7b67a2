# A statement that is newest first crawled

**Found by** an independent test of [the new pages](../what-a-page-costs.md), by a model.

**How it showed.** With 60,000 payments whose memos had 100 to 140 letters, 100 pages brought 13,431 lines in 30 s. The lines were right.

**Cause.** A page is read forwards, and ends at 2 MiB of notes. One from the end took as many last lines as had fitted at the start. If those weighed a little more, they were cut again just before their end, and only the rest was given.

**Fix.** Each try takes the last three quarters of what fitted in the one before, so it never gives a mere rest.

**Test.** `a_statement_with_long_memos_comes_in_pages_that_add_up`, in [notes.rs](../../crates/roles/history/tests/history/notes.rs).
