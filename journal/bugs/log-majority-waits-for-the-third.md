# A log waits though a majority is up (open)

**Found by** the careless operator's `majority_back_without_the_third`. We called it [a limit](../the-roster-in-the-log.md#what-stays). An independent test of the core, by a model, showed that our argument covers only the worst case.

**How it shows.** One follower is silent, and the other restarts before the first is excused. The leader, both resolvers and all archives run on. Requests still got `unavailable` after 75 s.
The same happens if C is excused, B dies and C returns, although A never stopped.

**Cause.** A restarted replica may have an old disk, so it and the silent one might hide a commit. It therefore waits for every replica that is not excused.

**The worst case** is a power cut from which one machine never returns. Nothing that ran on can then speak for the missing disk, so that stays a limit.

**Ideas** of that test. None was built. The second is unsafe as it stands.

1. Take the resolvers' word in place of the silent replica's, when all of them ran on.
2. Have the mark of a clean shutdown name the life. Of three replicas, no later life can have joined without the peer that kept running, unless the marked disk shows that peer as excused. So an old copy's mark can be told apart.
3. Record each new term in the store or the ledger before its first commit. A running leader of the newest term then has every commit, however far the store's entries lag. It costs time at each election.
4. In the second case A has every commit. Write C's readmission to the store, which every cold start reads, to fence the later fork of B with an old disk of A's.

**Tried, and undone.** A restarted process showed by [a note in the machine's memory](../a-note-in-the-machines-memory.md) that its disk had forgotten nothing. A stale note then forked the base ledger.

**The second case** is untouched: A and C must not go on while B and an old disk of A's could, and only the store could tell those two of it. Every cold start of the ledgers would then need the venue's store.

**Tests.** `a_follower_restarts_beside_its_leader_before_the_third_is_excused` and `an_excused_replica_returns_to_its_leader_after_the_third_is_lost` are expected to fail.
