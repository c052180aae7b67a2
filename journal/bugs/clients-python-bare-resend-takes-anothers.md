# Python's `resend()` without transactions could finish another task's request

**How it showed.** One task's request finished just as that task gave up on it. Another task's was then left in doubt, and the first task's `resend()` got its results.

**Cause.** If only one request was unfinished, it was taken for the caller's.

**Fix.** The transactions may be left out only on a stream that one task or thread has had to itself, with one call at a time.

**Test.** [`test_books.py`](../../clients/python/tests/test_books.py), `test_a_task_whose_request_finished_as_it_gave_up_does_not_resend_anothers`.

**Cost.** Tasks that use a stream in turn must give `resend` their transactions too.
