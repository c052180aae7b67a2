# A resolver did not notice that the log had gone back, if the same term had another leader

**How it showed.** A test that empties every sequencer began to fail when other changes led to another one's election. The resolvers stayed healthy beside a log that lacked their history, where they should have stopped.

**Cause.** A resolver subscribed anew only when the term changed. A restored log counts its terms again, so it went on asking a follower, and only a leader tells a subscriber that it is ahead.

**Fix.** It also subscribes anew when another leader is named.

**Test.** `a_log_that_goes_on_from_before_its_state_stops_it_whether_or_not_that_came_from_a_checkpoint`, in [forks.rs](../../crates/roles/resolver/tests/engine/forks.rs).

**Cost.** None.
