# Checking the log by a model

**Problem.** [Restarting without trusting the disk](restarting-without-trusting-the-disk.md) had an argument on paper, and random storms. Three of its first guesses were wrong, and the storms
miss five of its eleven protections when those are taken away. `bootstrap` and `resume` add two more ways to get it wrong.

**Choice.** A model in [Stateright](https://www.stateright.rs), in [tests/log-model](../tests/log-model/src/main.rs). TLA+ would serve as well, but this needs no second language or tool chain.
`raft.rs` has elections and commits, and `recovery.rs` has restarts. A change to elections needs a new action in the first file only, and is then checked against every restart.

The one property is that no leader commits anything but an extension of what was committed before.

## What holds

These are millions of states, for three replicas. The first term is under way at the start.

| terms, entries, restarts | one old or empty disk at a time | any number of empty disks | any number of old or empty disks, with witnesses |
|---|---|---|---|
| 2, 1, 2 (the default) | 0.8 | 0.6 | 1.3 |
| 2, 2, 2 | 10.9 | 7.3 | 17.9 |
| 2, 1, 3 | 6.9 | 5.1 | 19.7 |
| 3, 1, 2 | 6.0 | 4.1 | 9.2 |

The default takes about 20 s on six cores of a busy machine, and each of the others some minutes.

## That it can fail

Bounds this small could hide anything. So each run also takes one protection away at a time, and must find a fork. It does for all five, within some 20 steps: no witnesses with a majority of old disks,
empty disks that count, a marker that is not committed, a vote in the term of joining, and `resume` on an old disk. The last is why that command tells the operator not to.

Since 0.4 it also runs [two lives of one replica](bugs/log-replaced-sequencer-returns.md), with two more protections to take away. That is 3.7 million states with the first leader doubled, and 3.3 with a follower.

Since 0.5 it has [the roster](the-roster-in-the-log.md#checks) too. Those checks take over an hour of processor time, and a fourth argument picks checks by their names.

It also has [epochs and floors](epochs-and-floors.md#the-model).

## What it found

A replica won an election with the vote of another, whose disk was then emptied. All logs were still empty, so `bootstrap` went ahead, and made the empty disk whole. After a `resume` without the winner,
two leaders committed. The real leader appends an entry as it wins, but a candidate whose vote is still on its way does not. So `bootstrap` now refuses once any term has begun.

## What it leaves out

- **Five replicas.** A census of one round, which the argument on paper rejects, held in the three bounds in which we tried it. Its counterexample seems to need more replicas. A scripted test guards it.
- **Damaged entries, pruning and writing behind.** The storms have those.
- **Progress.** It checks only that some run ends with all replicas back, so that no check holds for want of moves.
- An old disk is a prefix of its later self, and never has entries that were since overruled. A witness learns of a commit at once and never forgets it. In truth a resolver can lose the last moments.

It is a model of the rules and not of the code, so a change to one must be made in the other by hand.

Our first version began with three blank replicas, and did not finish one check in six minutes: their first recoveries multiplied every later state.
