# `keys revoke` revoked a key, and failed with `not_found`

**How it showed.** The first gateway's answer was lost, and the second found the key gone.

**Cause.** A change of keys was sent again as if it were a read, and the last copy's answer was reported.

**Fix.** The client first finds the key in force, so a later `not_found` means that it is revoked. A change of keys that fails while a copy is unanswered is `outcome_unknown`.

**Test.** [`proxies.rs`](../../crates/cli/tests/api/proxies.rs), `a_revocation_whose_answer_is_lost_is_not_said_to_have_failed`.

**Cost.** A revocation reads the list of keys first.
