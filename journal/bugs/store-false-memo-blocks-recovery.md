# One false memo made a recovery impossible

**How it showed.** Whoever poses as a poster can leave a memo that tells of any number of revocations. `recover` refused, and with `--accept-lost-revocations` it made up for each with a key, which need never end. A false time made it overflow.

**Cause.** A memo's count was believed like those that the archives prove.

**Fix.** With the flag, it makes up for at most 1,024 revocations on the word of memos alone. The lineage notes the last memo that tells of more, and later recoveries pass over the counts up to there.
Without the flag it still refuses, since a false memo looks like a true one. A memo that no poster can forge would not gain much: the same thief can post a false header, which no recovery may contradict.
That refusal is open, and `known_issue_a_false_memo_of_a_live_poster_does_not_make_a_recovery_refuse` shows it.

A false memo can also [hide the last time or id](log-false-memo-hides-later-ones.md).

**Test.** `false_memos_of_a_live_poster_cost_a_recovery_only_the_flag_and_only_once` in [the simulation's repeated recoveries](../../crates/testing/sim-cluster/src/run/gaps/again.rs).

**Cost.** The lineage has the new `memos_dismissed`.
