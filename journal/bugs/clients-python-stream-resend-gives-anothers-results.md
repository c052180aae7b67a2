# `resend` on a shared stream gave one task another's results

**How it showed.** Two tasks were cancelled, one while it waited for its turn. That one called `resend`, and was told `ok`, but its payee got nothing.

**Cause.** The stream knew which request was open, but not whose it was.

**Fix.** The stream keeps every submission whose caller has no verdict, and `resend` takes the transactions. They may be left out only [on a stream that is not shared](clients-python-bare-resend-takes-anothers.md).

**Test.** [`test_books.py`](../../clients/python/tests/test_books.py), `test_a_task_that_resends_on_a_shared_stream_gets_only_its_own_results`.

**Cost.** None.
