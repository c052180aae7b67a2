# A false memo that a recovery had dismissed hid a later revocation

**How it showed.** In the simulation, a thief left a memo of 1,025 revocations. `recover --accept-lost-revocations` made up for 1,024 and [dismissed it](store-false-memo-blocks-recovery.md).
A key was then revoked, and a second disaster took every trace of that from the store. The next recovery did not refuse, so the key would have worked again.

**Cause.** The posters' true memo of 1,025 had the same bytes as the thief's. The ledger took it for a repeat, and gave it the number that was dismissed.

**Fix.** Each run of a poster draws a salt, which goes into the nonce of its memos of revocations. No thief can post the same bytes first.

**Test.** `a_false_memo_that_was_dismissed_does_not_stand_in_for_a_later_true_one` in [the simulation's repeated recoveries](../../crates/testing/sim-cluster/src/run/gaps/again.rs).

**Cost.** Each poster leaves its own memo of a revocation, and one more whenever it starts. No format changed.
