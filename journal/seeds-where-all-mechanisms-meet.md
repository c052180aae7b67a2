# Seeds in which all mechanisms meet

Each mechanism of 0.5 had its own family of seeds, and most of the bugs that independent tests by models then found on real processes lay between two of them. No seed had both strikes and a raise of the level, or both a roster and a replica that had left but still ran.

## The two families

| seeds from | draw | CI runs |
|---|---|--:|
| 4,000,000,000 | Level 2, clerks, strikes and `cross_check`. Three in four have mirrors. One in three begins in 0.4's formats, and switches amid the faults. A storm may resize both logs, and damage their ends. | 24 |
| 4,500,000,000 | The same, with every role's default settings and slots of 12 s. | 4 |

Both [demand rest](../crates/testing/sim-cluster/src/run/mixed.rs). For 5 s and two slots, all must be final and backed up, every roster whole and every node well, no leader may change, and no log may grow by over ten entries a second.
Replicas that have left run on until then. The older families keep their draws.

A mixed storm spoils one disk of a log at a time, even of five, since that log may soon have three voters. It resizes only after the switch, as a log has no roster before that.

## Do they find the bugs that prompted them?

We took three fixes out again, as [planted bugs](../tests/planted-bugs/README.md). Each of these seeds passes with no bug planted.

| planted bug | was | first failing seed | by |
|---|---|---|---|
| `take-a-leaver-back` | [the endless rejoining](bugs/log-leaver-rejoins-for-ever-and-fills-disks.md) | 4,000,000,005 | "there is no rest": the log had 10,430 entries for 1,741 transactions |
| `trust-a-damaged-end` | [the damaged end](bugs/log-resume-calls-a-damaged-disk-whole.md) | 4,000,000,001 | after `resume`, two ledgers have different histories |
| `keep-the-level-through-a-strike` | [the fork after a strike](bugs/exec-restart-after-a-strike-forks-the-resolvers.md) | none that lasts, so `a_raise_of_the_level_behind_a_strike_holds` | "resolver-0 contradicts resolver-1" |

Seed 4,000,000,003 caught the last at first, and no longer did once other fixes had shifted its timing. Only two of the 24 seeds get their raise behind a strike. So that test plays the same coincidence on fresh simulated venues, until four have met it. That took five.

The storms alone find only the first. By reading, they cannot reach the other two: the level is raised among the venue's own operations, which are never struck, and one damaged end is no worse than one old disk, which the log already distrusts.
So each mixed seed now also plays [two coincidences](../crates/testing/sim-cluster/src/run/coincidences.rs), whose details it draws. We wrote them knowing the bugs. They guard the fixes, and do not show that the seeds would have found them unaided.

## Wrong turns

- The first draft failed over half of its seeds by its own faults. Its read barriers made the log grow, it used level 2 in the request that activated it, and it resized before the switch.
- Seed 4,500,000,002 overran a wait of 180 s, as a clerk is not well while a rule that it needs is suspended, which lasts 600 s. Every wait of that family was then raised to 660 s, which would have let any stall of ten minutes pass. The limit is 180 s again, and only a suspension may outlast it.
- Two seeds used level 3 although its raise had not been acknowledged. A gateway's port refuses that, but the simulated clients pass no port.
