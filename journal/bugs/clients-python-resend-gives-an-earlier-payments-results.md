# Python's `resend` confirmed a payment that it never sent

**Found by** an independent test of the fixes to the clients and commands, by a model.

**How it showed.** Two threads each finished the other's request, of equal transactions. The second `resend` gave the first payment's results.

**Cause.** [An earlier fix](clients-python-interrupt-and-slow-pages.md) had each thread keep its submission, also after another thread had finished it.

**Fix.** That fix is undone.

**Test.** `test_a_thread_that_resends_anothers_request_does_not_get_the_results_of_its_own_earlier_one`.

**Cost.** After an interrupt just as a request ends, `resend` raises `ValueError` again. That is a known issue, and its test is expected to fail.

[A second fix](clients-python-resend-forgets-an-interrupted-call.md) closed that issue.
