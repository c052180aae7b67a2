# A leader with a wrong clock and distant peers dropped the bundles that it held back

**How it showed.** In the sequencer's tests, with peers 60 ms away by round trip and the leader's clock 10 s off, a bundle that was repeated every 200 ms was never committed. A whole simulated cluster, whose gateway repeats sooner at first, was only slower.

**Cause.** Such a leader [asks its peers for the time](log-stale-clock-readings.md) before it stamps a bundle. But its inbox forgot a gateway after 56 ms of silence, which was before they had answered.

**Fix.** While its clock is outvoted, a leader keeps bundles for 2 s more, which is as long as an answer counts.

**Test.** `a_leader_whose_own_clock_is_wrong_commits_though_its_peers_are_far_away` in [the sequencer's tests](../../crates/roles/sequencer/tests/sequencer.rs).

**Cost.** None.
