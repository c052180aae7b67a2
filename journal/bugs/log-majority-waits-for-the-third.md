# A log waits though a majority is up (open for a crash)

**Found by** the careless operator's `majority_back_without_the_third`. We called it [a limit](../the-roster-in-the-log.md#what-stays). An independent test of the core, by a model, showed that our argument covers only the worst case.

**How it showed.** One follower is silent, and the other restarts before the first is excused. The leader, both resolvers and all archives run on. Requests still got `unavailable` after 75 s.
The same happened if C is excused, B dies and C returns, although A never stopped.

**Cause.** A restarted replica may have an old disk, so it and the silent one might hide a commit. It therefore waits for every replica that is not excused. And to count an excused one again took a commit.

**Tried, and undone.** A restarted process showed by [a note in the machine's memory](../a-note-in-the-machines-memory.md) that its disk had forgotten nothing. A stale note then forked the base ledger.

**Fix.** A replica that gets SIGTERM stays until its silent peers are excused. One that has run on counts an excused peer again without a quorum, once the archives have recorded that. [Readmitting without a quorum](../readmitting-without-a-quorum.md) has the options, the model's findings and the cost.

**Tests.** [stopping.rs](../../crates/platform/replicated-log/tests/log/stopping.rs) and [readmission.rs](../../crates/platform/replicated-log/tests/log/readmission.rs), and two in [rosters.rs](../../crates/cli/tests/operations/rosters.rs) on real processes.

**Still open.** A replica that is killed before a silent peer is excused. To take an epoch and a running leader's word forks in the model. To take the resolvers' word was not tried, as the ledgers have none. `known_issue_a_follower_crashes_beside_its_leader_before_the_third_is_excused` is expected to fail.

**The worst case** is a power cut from which one machine never returns. Nothing that ran on can then speak for the missing disk, so that stays a limit.
