# Readmitting without a quorum

The answer to the second case below [forked the log, and was undone](#undone). Its code, model and tests are in commit `285174ec`.

**Problem.** One dead machine and one routine restart [needed an operator](bugs/log-majority-waits-for-the-third.md), in either order. Call the replicas A, B and C.

1. C falls silent, and B restarts in the 60 s before C is excused. B's disk may be old, so it waits for C.
2. C is down for over a second, and so excused. B dies, and C returns. To count C again takes a commit, which takes B.

The bar was that one old disk loses no commit, even one that no archive has heard of. So in these checks of the model, the archives hear of no commit at all.

## The first case

| option | verdict |
|---|---|
| B takes a new epoch and the word of a leader that has run on | It forks in 16 steps (`TrustsARunningLeader`). B and C may have elected another leader and committed, which only C remembers. |
| The same, with every term recorded at the archives before its first commit | Not built or modelled. No leader could be replaced while most archives are down, so one stop is traded for another, and the ledgers could not elect for a `recover`. |
| A mark of a clean stop, or a last word to the leader | Not built. Each is a new proof, and [the last such proof](a-note-in-the-machines-memory.md) forked the ledger. |
| Excuse everybody sooner | Not built. Every short pause would then make the next failover wait for the archives. |
| **On SIGTERM, B stays until C is excused** | Chosen. It needs no new proof, since the model has always let a leader excuse anybody at any time. |

B says that it is stopping. If the others present are no quorum without it, 1.2 s of silence is enough for an excuse. It ends as soon as they are a quorum, or all that are awaited have answered or are stopping too. So a whole stop excuses nobody.
On real processes with C paused just before, B's stop took 1.4 s, and payments went on 0.5 s after its start. Before, nothing was served in 20 s.

That makes the second case likelier, as B may never return. So we needed both.

## The second case

With C excused, A is in every quorum. If it has run on, it holds every commit, and B can commit nothing without it. `resume` already has it go on with C. What the operator vouches for is only the future: that A's disk is not put back and started beside B, whose roster still does without C.

The archives can remember that instead. An *era* is 65,536 epochs, so no message to them and no file of theirs has changed.

1. **C joins on A's word,** if its disk is whole, peers that have run on are in every quorum, and their log excuses it and is of the archives' latest epoch. It tries the other proofs for 1.2 s first.
2. **A claims the first epoch of the next era,** after 1.2 s without a leader, if the replicas that answer would elect it. More than half of the archives must promise it. So only one replica gets it, and any half has heard of it.
3. **A counts C in its own elections,** until it votes for another. Its first entry as leader carries the new roster.
4. **A cold start that lacks a voter waits,** unless the best log of its census has an entry of the archives' era. By 3, such a log has the readmission, or there was none. `resume` lifts that, and the floor still holds.

| taken away | the model |
|---|---|
| the era (`ReadmissionIsUnrecorded`), which leaves an epoch and a floor | forks in 15 steps |
| the roster in the first entry (`ReadmitsInALaterEntry`) | forks: B holds an entry of the era, but not the readmission |
| an epoch for a start under an uncommitted removal (`BelievesAnUncommittedRemoval`) | forks in 13 steps |
| the epoch in rule 1 (`BelievesAnOldExcuse`) | forks, with two restarts |
| the census in rule 4 (`JudgesTheCopiedLog`) | forks, with two more entries |

The model found the last three, which we had not thought of. Each wider bound found one, so more may lie beyond those that we reached.

- B may have begun to *remove* C. Its roster then has two voters, so a start of B and an old A lacked nobody, and took no epoch.
- After a readmission, B still believes that it is in every quorum. An old disk of C's joined on its word, and so had not caught up when A's disk was put back in turn. Every check with one restart had held.
- Rule 4 first looked at the replica's own log. After a census of B alone, an old A copied from C as far as the readmission and no further, and passed.

We first meant A to append the roster by itself, with no election, which needs no rule about votes. But a replaced process of A's could then give its stale log the highest term without any peer's consent. We saw that on paper. The model would not have, as its replaced processes never restart.

## Checks

    cargo run --release --manifest-path tests/log-model/Cargo.toml 2 1 2 readmission

These have three replicas, and one restart on a true, old or empty disk. All hold.

| committed at the start | terms, and more entries | millions of states |
|---|---|---|
| suspended; excused; suspended again | 2, 1 | 0.6; 2.8; 1.9 |
| excused, with two processes of the leader; of the follower | 2, 1 | 13.6; 12.5 |
| excused, with no election in the first epoch | 2, 2; 3, 2 | 5.1; 43.2 |

**Not covered.** With two restarts, the search ran for 34 minutes of processor time without a fork, and did not finish. Two processes of the excused replica held in 7.3 million states, before the last two rules were added. Five replicas, and the need for "until it votes for another" in rule 3, rest on argument alone.

Tests of the real code have archives that hear of no commit, with three replicas and five. Their 43 storms of cuts, power cuts and old disks had 63 readmissions, and found none of those three. [The whole venue's simulation](../crates/testing/sim-cluster/src/run/left_out.rs) left a replica out in this way in half of its scenes.

## Cost, and what remains

- A pong says where its sender's log ends, and there is one new message. A replica's stop takes up to about 75 ms longer, or 5 s beside a silent peer that cannot be excused.
- A readmission raises the term by about 2^48, so after 32 of them the `term` metric is rounded.
- If A dies between the promise and its first entry, it and B wait for C or for `resume`. So does a log once in some 20,000 cold starts without a voter, when its epochs run into the next era.
- If archives forget the era before the store has it, only their floor protects the log, as after `resume`.
- There is no readmission if A restarted after B was lost, if C is on an empty disk or holds more of B's last entries than A, or if C was only suspended.
- A replica that *crashes* before a silent peer is excused still waits for it.

## Undone

An independent test on real processes, by a model, [forked a log of five](../experiments/readmission/README.md) in three runs of three, and with a restart and a well-timed cut also one of three. It took only partitions and one second process of an excused replica. Two leaders committed in one epoch, 25 numbers were acknowledged twice, and one account paid 600 twice out of 1,000.

Rule 1 lets a life join once a single counted replica has saved its name, as that one is in every quorum. A readmission then makes quorums without it, so two lives of one name each complete a majority. The excuse claims no epoch, so the archives never hear of that life.
The fork lay in a corner that the last checks above left out: two processes of the excused replica. A mend might have most archives save such a life's name first. That is another new proof, and was not tried.

The excuse on SIGTERM stays, as it needs no proof. Its cost is that the second case is likelier: if B is stopped for good while C is silent for over a second, C's return no longer ends the wait, and `resume` must. Another independent test [showed that](../tests/known-bugs/log-sigterm-in-a-short-pause-stops-the-venue.py). We kept the excuse, because it takes a silence in the seconds of a stop, and starting B again ends it. The bug that it mends took a restart within a minute of a machine's death, and only `resume` ended that.
