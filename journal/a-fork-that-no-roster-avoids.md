# A fork that no roster avoids

**Problem.** [The roster's model](the-roster-in-the-log.md#what-stays) forks when C is excused, A is replaced while it still runs, and B's disk is put back. 0.4 survived that.
We wanted to close it, or to know that no design can. No design can if A's successor starts on a *copy* of A's disk, so long as the replicas decide among themselves.

**The proof does not cover a successor that starts empty**, though we first wrote as if it did. An empty disk can be told from a restart, so that fork could be closed by letting only an operator admit one (the table's fourth row).
We first kept it, for availability, and [have since closed it](bugs/log-empty-successor-forks-beside-an-excused-replica.md).

## Terms

A *protocol* is any program for three replicas A, B and C. Each sees its own disk, its memory, the messages that reach it, a perfect clock and random numbers. A start empties the memory.
The network may drop any message. A copy of a disk, with the node's file and keys, cannot be told from the original.

- **Progress.** Once C has been gone for long enough, A or B may stop, for any finite time, and start again on its own disk. If the two then hear each other, they commit new requests with no operator. This is what the roster is for.
- **Safety.** Whatever is committed comes after all that was acknowledged before it.

**Claim.** A protocol with progress has a run without safety, in which C is gone, A has a second process on a copy of its disk, and B's disk is put back once.

## Proof

Three runs begin alike. C dies. A and B go on until progress applies, and on to a time t0. Call their disks at that instant *a* and *b*. Messages between them that are in flight at t0 are lost.

| | from t0 to t1 | from t1 on |
|---|---|---|
| **Run 1:** A restarts | A stops, and starts on *a*. It hears B. A client sends x, and t1 is when x has been acknowledged. | |
| **Run 2:** B restarts | B is stopped. A runs on, and hears nothing. Nobody sends x. | B starts on *b*, and hears A. A client sends y. |
| **Run 3:** the fault | A runs on, and hears nothing. A second process A′ starts on a copy of *a*, and hears B. A client sends them x. | A′ is cut off. B stops, starts on a copy of *b*, and hears A. A client sends them y. |

1. Run 1 is one plain restart. By progress, x is acknowledged, so t1 exists.
2. Run 2 is one plain restart. By progress, y is committed. Its log has no x, which nobody sent.
3. In run 3, give A′, and B until t1, the random numbers and delays of run 1. They begin in the same states as there, so by induction on their steps they receive and send the same messages at the same times. **So x is acknowledged.**
4. In run 3, give A, and B from t1 on, the random numbers and delays of run 2. At t1, A has heard the same silence as there, and B starts on the same bytes at the same time. By the same induction, **y is committed in a log without x.**

Steps 3 and 4 concern different processes, so one run can satisfy both. Each uses finitely many random numbers, so it has a chance above zero. Indeed if progress is certain, then so is the fork. ∎

Nothing was assumed of rosters, terms or quorums. 0.4 is safe in run 3 only because it has no progress: it waits for C in runs 1 and 2 alike. An operator who answers both waits with `resume` forks it too.

## What the proof rules out

| idea | where it fails |
|---|---|
| A lease, after which the old A withdraws | The clocks were perfect. In run 2 the same lease runs out, and A must still come back. |
| A′ waits until the old A must have given up | That only makes t1 later. |
| A mark of a clean stop, or a count of starts on each disk | *a* and *b* bear whatever the true disks of runs 1 and 2 bear. |
| Only an operator may admit an empty disk | A′ starts on a copy. It would close the fork for an empty successor, but stop a venue whose one remaining fault is an emptied disk. |
| Counting C again sooner | C says nothing in any run. |

## What it leaves open

The proof needs all that heard of A′ to be silent or put back afterwards. So only a *fourth* memory helps, which is on none of the three machines.

- **A counter in hardware** that no copy carries would tell *b* from B's disk. It would also tie each replica to one machine, and virtual ones are put back with their disks.
- **Witnesses.** B's start in run 3 is a cold one, so a sequencer first hears half of the archives, which have read the store, and any resolver or executor that answers. If one of them holds an entry that A′ helped to commit, B refuses.
  So the sequencers fork only if *none* of those has heard anything since A′ joined. The archives are milliseconds behind, and the store about a second. The ledgers stand in for a public chain, and have no witnesses.
- **Writing each start to the store before joining** would close that last second for the sequencers. But then a restart of one sequencer would stop the venue for as long as the store is away, which today it does not.
  An outage of the store must not stop trading, and if run 1 is to go on without it, the proof holds as it stands, with the store away from t0 to t1. It would do nothing for the ledgers either. We did not build it.
- **Five replicas.** With one excused, a commit is on three of the other four, and a census hears all four. One twin and one old disk leave a third that remembers.

**So it is the old limit in another form.** From the moment that A′ commits, the machine that it replaced holds an old disk. With B's, that makes two old disks of three, which no version has promised to survive.
