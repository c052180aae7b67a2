# A challenge beyond an unknown feature level stopped the referee at every start

**How it showed.** A body held `set_feature_level 65535`, and somebody challenged its batch. The referee exited, and met the same note each time that it started, so no other challenge was decided.

**Cause.** It took a challenge that it could not decide for a reason to stop.

**Fix.** It stays up, decides all that comes before the level, logs the level, and fails its `/health` while such a challenge waits. That challenge still gets no verdict: the level may be real, and a halt cannot be lifted.

**Test.** `what_follows_a_level_that_this_release_does_not_know_is_neither_passed_nor_called_wrong`, in [forgeries.rs](../../crates/ledger/audit/tests/settlement/forgeries.rs).

**Cost.** None.
