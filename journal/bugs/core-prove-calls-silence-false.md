# `prove` exited with 1 when no gateway answered

**Found by** an independent check of the release, by a model.

**How it showed.** A script could not tell an outage from a false proof.

**Cause.** Only `verify` sorted its errors.

**Fix.** Both commands use one function for that.

**Test.** `a_proof_that_no_gateway_gives_is_not_called_false`.

**Cost.** `prove` also exits with 2 at a halted venue, and at a gateway's refusal.
