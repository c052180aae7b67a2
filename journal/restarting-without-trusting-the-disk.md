# Restarting without trusting the disk

*Since 0.3 an empty disk is no witness in a census, a fresh cluster needs `bootstrap`, and `resume` can excuse a silent replica. [One history](one-history.md) has those changes.
Since 0.4, one life at a time is [enforced](bugs/log-replaced-sequencer-returns.md), and no longer assumed.
Since 0.5, a census leaves out those that [the log's roster](the-roster-in-the-log.md) has excused.*

**Problem.** Raft assumes that a disk remembers. Let an entry be on A and B but not C. B comes back with
yesterday's disk, A is slow, and B and C elect a leader without the entry. B cannot tell: its checksums are
all good. Yet a fresh cluster must start, and one that lost power must come back with no operator.

**Terms.** There are 2f + 1 replicas. A *life* is one run of a replica, named by a random number. A replica is
*recovering* from its start until it *joins*; until then Raft hears nothing, so it neither votes nor
acknowledges. It is *forgetful* if its disk lost something synced, and it has not joined since. Logs compare
by their last term, then index.

**Assumed.** At most f replicas are forgetful at once, and a replica has one life at a time: stop the old
machine before its replacement starts. Nothing is assumed of clocks or delays.

## The rule

A recovering replica joins when its own log, synced, reaches a target given by either proof below, and it has
no damaged entry that is not known to be committed. It takes the highest term that it heard, and counts as
having voted in it. The code is `crates/platform/replicated-log/src/recovery/target.rs`.

**A marker.** On hearing of a new life, the leader appends an empty entry, and names it as the target once it
is committed. So a majority M, without us, accepted an entry that was made after our crash.

- All that we acknowledged to this leader is before the marker, and all that earlier leaders committed is too.
- No later leader existed before our crash, or a member of M would have had its term and refused the marker.
- A candidate that we voted for in a later term cannot win. Its log was fixed before the marker was made, it
  needs a vote from M, and a member of M that voted first would have refused the marker.

This needs f + 1 others that have joined. It holds however many disks are old.

**A census.** Every peer answered two successive rounds in the same life. The target is the best of their logs.
So there was an instant between the rounds at which all those lives ran, and the answers are later than it.

- A majority synced each committed entry, and voted for each leader. One of it is not forgetful, so the best
  log holds the entry, and the highest term is at least the leader's.
- A leader or candidate that could still use an old promise of ours was running, and told us its term and log.
- A vote names the life that asked for it, so a candidate that restarted cannot use old votes.

This is how a fresh cluster starts, and how a majority that restarted comes back.

## What cannot be done

If a majority is down or recovering, **every** replica must answer. This is not caution. Suppose one is silent,
and that the silent and the recovering together are f + 1 or more. Pick f + 1 of them, with a silent one among
them. An entry may have been committed on just those, and the recovering among them, at most f, may all have
old disks. What the others see is then exactly what they would see had the entry never existed. So no protocol
that survives a minority of old disks can go on.

| of five | goes on? |
|---|---|
| any two dead or restarting | yes |
| three or more restart, all five reachable, up to two disks old or empty | yes, by itself |
| one dead, and two or more restart together | waits for the dead one |
| three dead, and one comes back | waits for both others |
| fresh, with one not started | waits for it |

If a replica is gone for good, start it again anywhere with an empty disk. That is a statement that no more
than f disks, this one included, are old or empty. With more, the census takes the best log that is left,
and cannot know what is missing.

## Wrong guesses

- *Hearing from a majority of running peers is enough.* It is not: our old acknowledgement may still count at
  a leader outside that majority. `an_acknowledgement_that_outlives_its_disk_loses_nothing` plays this.
- *Then also hear the leader, as Viewstamped Replication does.* On paper, a forgotten vote for a later term
  still lets a candidate win without entries that we go on to acknowledge. The marker closes that.
- *One round is a census.* On paper, a peer can answer, then help a candidate win with our old vote, and that
  winner can lose its disk before it answers.

## That the tests can fail

Each change was made alone, followed by `cargo test -p keelhaul-replicated-log --tests --no-fail-fast`, leaving out the
failover tests and the two pinned storms. A storm is 40 random faults; the suite runs 300. Unchanged, 20,000
pass (`SEEDS=0..20000`).

| protection removed | scripted tests that fail | storms that fail |
|---|---|---|
| recovery altogether | 7 | 202 |
| a census needs only a majority, counting ourselves | 5 | 14 |
| a census needs only a majority of peers | 1 | 1 |
| a census is one round | 1 | 0 |
| a marker need not be committed | 1 | 0 |
| may vote in the term of joining | 1 | 0 |
| may join with a torn entry | 1 | 0 |
| acknowledge before the fsync | 2 | 0 |
| no fsync | 4 | 261 |
| a bad checksum ends the log | 3 | 2 |
| no checksum | 4 | 125 |

Random faults alone would have missed five of these, which is why the hard cases are scripted.
