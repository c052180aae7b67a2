# The roster in the log

**Problem.** A replica [trusts no disk after a restart](restarting-without-trusting-the-disk.md), and without a majority at work it had to hear from *every* peer. So with one of three sequencers gone,
each restart of another stopped the venue until an operator ran `resume`, and so did each power cut. A script that kills one sequencer, waits 15 s and restarts a second showed it every time.
The number of sequencers was also fixed for a venue's life.

## Options

| option | verdict |
|---|---|
| Trust a disk that bears the mark of a clean shutdown | An old copy bears it too. |
| Ask the archives, the store or the resolvers instead of the silent peer | The store lags by a second. The resolvers will do only if all ran on, and one may share the dead machine. |
| Remove the dead replica, as Raft would | Three become two, whose quorum is still two. But five become three, whose quorum of two no longer survives two old disks. |
| **Stop counting it, and keep the quorum's size** | Every later commit is then on the replicas that remain. Kafka's in-sync set is similar. |

## The rule

A roster is three sets. The *voters* fix the size of a quorum. The *counted* may make one up. The *awaited* must answer a census. That gives a replica five standings:

| standing | voter | counted | awaited |
|---|---|---|---|
| outside | | | |
| learner | | | yes |
| counted | yes | yes | yes |
| suspended | yes | | yes |
| excused | yes | | |

A leader moves one replica by one row, or from excused to outside. It does so only when it has committed its last change, and an entry of its own term. It never moves itself.
A replica goes by the last roster that it holds, and a census by that of the best log among its answers.

**Why a census misses nothing.** Let the best log end under roster R. The roster before R was committed before R was made. Take the first committed entry that this log lacks. It was committed under R, the roster
before it, or one made from it. It cannot be a rival of R, since that one's leader would have committed an entry first. All that any of those three count, R awaits. So the whole quorum has answered, and one of it has not forgotten.

**Assumed.** Old and empty disks are a minority of each roster's voters.

## How we came to it

Our first design had two entries, an excuse and a readmission. The first acted when it was held and the second when it was committed, and a census believed an excuse only if it was known to be committed.
It held in a model with three entries. But a disk's record of what is committed lags by one append, so an idle log that lost power would not know. With a step in between, the second entry is itself the proof that the first was committed.
Nothing then asks for a commit index, and adding and removing voters turned out to be the same steps.

**Where the roster is kept.** Opening a log reads only its last file, and entries may be pruned or damaged.

| place | verdict |
|---|---|
| only in the entry | It may be a hole, or a million entries back. |
| in the metadata too | Two files cannot be changed at once, so every crash during an append or a truncation needs a case. |
| in the term's low bits | No format changes at all, but each step takes an election. |
| **in the file's name, beside the term** | A roster begins a new file. All that keeps terms right under damage and loss now keeps rosters right. Only the roster of the pruned point is in the metadata. |

The Raft library knows only voters that count. So a voter that does not is a learner there, and a placeholder that never answers keeps its seat.

**When to excuse.** It costs a spare: if C is cut off and excused, and B then dies, A and C cannot go on, because B and an old disk of A's might. A replica whose process has ended could not have rejoined without B anyway.
So a refused port is enough after 1 s, and silence only after 60 s. Followers tell the leader whom they hear. Without that, one broken link and one death would have needed an operator, where 0.4 needed none.

`resume` can overrule an excuse in that case. The absent replica's disk then still says that C need not be asked, so it counts as old. The model forks if another disk forgets before that one has caught up.

## Wrong guesses

- *A replica that is taken off the list can be dropped at once, if the rest are a majority.* Nine of 300 storms never ended. A replica with an older log still needed one that it no longer listened to.
  Those that leave now stay in every node's file until the next `init`.
- *The model's leaders need never resign.* With a fixed roster that hid nothing. But the known fault of changing one voter at a time needs a deposed leader to stand again, and without that, 35 million states "held" with the protection removed.
- *A removal needs no step in between, since three of four always include two of the other three.* That covers entries and not votes. The one that leaves may be a candidate, with a vote that its giver has forgotten. The model forks in 16 steps.
- *A restart beside a running peer needs no witnesses.* That follows from the argument, but the witnesses are what still catches too many old disks, and the case of `resume` above. So it counts as a cold start.
- A replica that holds its own uncommitted removal can refuse its vote to all others, and may not stand itself. So the leader sends it that entry only once it is committed.

## What stays

A power cut from which a machine never returns needs `resume`, once. Nobody was running to excuse it, and [no protocol can go on](restarting-without-trusting-the-disk.md#what-cannot-be-done).
We said the same of a restart within the 1 s or 60 s before an excuse, but that is [an open bug](bugs/log-majority-waits-for-the-third.md).

**A replaced machine that still runs is an old disk.** We thought that [lives](bugs/log-replaced-sequencer-returns.md) were untouched, and the model forked in some 40 steps. C is excused and silent. A is replaced while it is cut off, and its successor commits with B.
B's disk is then put back, and B hears only the old A. In 0.4, C would have told B of the newer life. But B sees just what it would see after an ordinary restart beside A, so whatever lets it rejoin then [has this case](a-fork-that-no-roster-avoids.md).
It takes four faults at once. The sequencers' witnesses are there to catch it, and the ledgers have none.

## Checks

[The model](../tests/log-model/src/checks.rs) has the roster, with censuses whose answers come one at a time. A whole cycle is too long for one search, so each begins after some steps and allows two terms and one more entry of any kind.

| replicas and restarts | committed at the start | millions of states |
|---|---|---|
| 3, 2 | nothing of note; suspended; excused; suspended again; counted again | 10.2; 8.9; 15.6; 31.8; 43.9 |
| 3, 2 | excused, with any number of empty disks | 13.4 |
| 3, 2 | excused, with two processes of the leader | 59.2 |
| 4, 1 | a learner; counted | 14.2; 22.0 |

All hold, and each of nine flaws forks. Two more checks did not finish in the time that we gave them: a follower with two processes, and a fourth replica that is a learner again. The model has no five replicas, and only the first leader resigns in it.

The real code runs in storms of 60 faults, which go between three and five replicas and excuse after as little as 30 ms. Seeds 0 to 2,999 pass. Ten planted bugs, one for each condition above, are each caught by a scripted test.

On real processes, a venue that 0.4 had begun was activated, and both logs went from three to five and back three times, twice under a leader that had to leave. Of 2,953 requests sent once each during those changes, none failed, and the longest took 84 ms.
That was a development build on three cores, at under 300 requests a second. We have not resized at the close's rate.

## A late clock

With the lease and the store's clock merged, the scripted resize aborted a sequencer. It had dropped two peers from its list, and then took their late answers about the time.
Five answers against a quorum of two made two majorities, and so a span that ended before it began. Answers now count only from listed peers. The same six seeds show it.
