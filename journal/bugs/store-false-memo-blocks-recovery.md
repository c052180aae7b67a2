# One false memo made a recovery impossible

**How it showed.** Whoever poses as a poster can leave a memo that tells of any number of revocations. `recover` refused, and with `--accept-lost-revocations` it made up for each with a key, which need never end. A false time made it overflow.

**Cause.** A memo's count was believed like those that the archives prove.

**Fix.** With the flag, it makes up for at most 1,024 revocations on the word of memos alone. The lineage notes the last memo that tells of more, and later recoveries pass over the counts up to there.
Without the flag it still refuses, since a false memo looks like a true one. A memo that no poster can forge would not gain much: the same thief can post a false header, which no recovery may contradict.
That refusal is open, and `known_issue_a_false_memo_of_a_live_poster_does_not_make_a_recovery_refuse` shows it.

A false time is open too. `recover` believes the memo with the highest sequence number, so one for a transaction that will never be hides all the true ones, for good. It then cannot [guess](log-slow-clocks-end-a-gap-too-soon.md) which ids expired after a gap's last id.
That matters only if an expiry reached [no memo of its own](log-expired-in-a-gap-then-applied.md), and the clocks are slow. [The simulation](../../crates/testing/sim-cluster/src/run/gaps/clocks.rs) has both cases: `a_false_memo_of_the_time_revives_no_id_…` and `known_issue_a_false_memo_of_the_time_…`.
A false memo of ids can hide in the same way which id was used last, as `known_issue_a_false_memo_of_ids_…` shows.

**Test.** `false_memos_of_a_live_poster_cost_a_recovery_only_the_flag_and_only_once` in [the simulation's repeated recoveries](../../crates/testing/sim-cluster/src/run/gaps/again.rs).

**Cost.** The lineage has the new `memos_dismissed`.
