# A rehearsal passed with expired certificates

**Found by** an independent test of the operator's tools, by a model. `--confirm` then failed after it had taken the store and the ledger, and said to run it again.

**Cause.** The nodes' files were first checked when they were written, in the last step.

**Fix.** The rehearsal makes the same check, and both it and `--confirm` refuse and name `rotate`. A rehearsal also warns if the new folders could not be written.
To renew the certificates within `recover` could replace the authority that brokers trust, unasked.

**Test.** `refusals::it_refuses_a_plan_whose_certificates_have_expired_until_they_are_renewed`.

**Cost.** None.
