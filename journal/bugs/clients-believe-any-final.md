# The clients believed a `final` on a refusal that passes

**Found by** [an independent check of changed tests](../independent-check-of-changed-tests.md), by a model.

**How it showed.** A gateway of 0.5.0 says `final` of `overloaded` too. A newer client then called a paid request refused.

**Cause.** The gateway had been mended, and the clients left to trust it.

**Fix.** All four heed `final` only on `malformed`, `too_large` and `forbidden`. That needs no look at the gateway's release.

**Test.** `each_client_says_refused_only_if_no_copy_can_be_applied` has its cases with such a `final` again.

**Cost.** None.
