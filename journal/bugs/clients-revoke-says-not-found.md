# `keys revoke` revoked a key, and failed with `not_found`

**How it showed.** The first gateway's answer was lost, and the second found the key gone.

**Cause.** A change of keys was sent again as if it were a read, and the last copy's answer was reported.

**Fix.** A change of keys that fails while a copy is unanswered is `outcome_unknown`, and the message has the other copy's answer. To read the list of keys first would tell more, but a revocation must work while reads do not.

**Test.** [`proxies.rs`](../../crates/cli/tests/api/proxies.rs), `a_revocation_whose_answer_is_lost_is_not_said_to_have_failed`.

**Cost.** None.
