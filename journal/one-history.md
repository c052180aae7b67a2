# One history, known by its hash

## The problem

In 0.2 a log, a block and a checkpoint were matched by position alone. An outside check showed what follows when an operator leaves the fault model.
Two of three machines were replaced with empty ones while the third lagged: the census took the best log that was left, 7,700 acknowledged
transactions were lost, and their numbers were given out again. With the disks put back to a copy older than the store, statements gave false balances.
Every `/health` was at 200 in both cases.

There are two questions here. How does a node know that it has met another history? And how is a second history kept from being made at all?

## Knowing: who hashes

The options were weighed by reasoning, and only the last was built.

| option | for | against |
|---|---|---|
| The registry hashes each command as its block holds it. | Anyone with blocks can check their contents. | The log itself then holds no hash, so a resolver that starts from a checkpoint has nothing to compare. Five nodes hash every bundle. |
| The replicated log hashes every entry. | The base ledger would have it too. | The hash would have to pass through the Raft library's entries and snapshots. |
| **The leader puts a link into each entry: the hash before, and the hash after.** | It is hashed once. Everyone else compares 32 bytes, and decodes nothing more. | The hash covers the proofs of keys, which blocks leave out. So it names a history, and checksums still guard the bytes. |

Linking a bundle takes 0.4 µs at 200 bytes, 1.9 µs at 4 KiB and 7.7 µs at 64 KiB (the best of 20 runs each, on a busy machine). An entry grows by 64 bytes.

The entries that consensus makes for itself are empty, and leave the hash as it is. A new leader therefore looks back to the last entry that has a link, and pruning always keeps that one.
The chain is keyed with the venue's name, so it can start from zeros, and `Position::default()` is still the start of every log.

The registry takes an entry only if it follows the registry's own hash, which covers resolvers and archives in one place. An executor compares each delta.
Its roots name the hash of their seal, or an executor that ran on through a restore could put a root of the old history under a header of the new one.

A chain cannot show that a resolver is *ahead* of the log, as there is nothing yet to compare. Nor can the leader conclude it, since it may have been deposed. So on hearing of an entry beyond
its log, the leader appends an empty command. If that is committed, there was no later leader, and it tells the resolver, which stops.

## Preventing: the cold start

A chain stops nodes after the fork, when numbers have been given out twice. But a majority of the disks can change only through a restart of that majority. So one check is enough, at the one moment
when a log starts *cold*, by a census that finds no majority at work.

- **An empty disk is no witness.** A disk is *whole* once its replica has joined, and one bit in its metadata says so. A cold start takes a majority of whole disks.
  To look whether the log is empty would not do: a replica that has copied half of a log and then restarts looks like any other.
- **The log must hold what was made from it.** The sequencers ask the archives, resolvers and executors for their positions, and the archives for the end of the store.

Our first plan was to let a leader be elected, and have it refuse proposals until it had heard the witnesses. But an election appends an entry, so the old log would have forked from the true one
before it was checked, and would have had the higher term. With the check before the vote, nothing is appended. A test puts one true disk back after the refusal, and the venue goes on.

| with the store away at a cold start | for | against |
|---|---|---|
| Start, and check when it returns. | A loss of power during an outage of the store costs nothing more. | Old disks then give out numbers twice. So does a site that was recovered elsewhere, and comes back cut off from the store. |
| **Wait, unless half of the archives have read the store since they started.** | Neither can happen. Sequencers that restart alone do not wait. | The venue is down until the store is back. |

`bootstrap` and `resume` each lift one rule, and add no check of their own: they show what the sequencers have found. So the operator's machine needs no way to the store.
Their token is not the cluster's secret, which every gateway holds. An order names the incarnation that was surveyed, so one that is replayed does nothing.

## What we got wrong

- We first had `resume` excuse the silent replicas from the census only. But its usual occasion is a loss of power, which tears an entry, and a torn entry is dropped only when *every* peer has said
  that it lacks it. The majority would have waited for the dead machine all the same. They are excused from that too.
- `bootstrap` first took empty logs to mean a new venue. [The model](checking-the-log-by-model.md) forked that with a vote that an emptied disk had forgotten. Any term above 0 now counts as history.
- A replica drew its incarnation in its first turn, and on a crowded machine it could be surveyed before that. Its order then named none and was dropped, and a new ledger never began.
  A survey now draws it, and the commands check that each order was taken.
- With the log refusing to start, a read with `min_seq` was still answered from the old copy. It was a true prefix, but under the old copy's API keys. Gateways now refuse those too.

## Two histories with the same terms

A fault test made a fork, and then put back the true disks of two sequencers and forgot the third. Both histories had used term 2, so by Raft's rule the logs matched, and the two true replicas
copied the fork's entries after their own. The resolvers stopped at the broken link, but the true disks were spoilt. We had compared hashes wherever a reader joins two stretches, and not where the log itself does.

Now every question and answer of a recovery carries a *fingerprint*: the position and checksum of the last committed entry and of the last entry. A payload holds the chain's hash, so one entry vouches for all before it.
Logs differ only if both have committed the index, or both have it from the same term, so an uncommitted tail raises no alarm. A peer that differs counts as silent: nothing is copied from it, a cold start waits for it to be
emptied, and beside a working majority it alone stays out. We did not let two disks outvote the third, since the two may be the fork. Terms that never repeat would not have been enough, as the
true tails would then be cut off in favour of a later term. Checking each link on appending would come after that cut too.

What is pruned or damaged is not compared. So if one log has been pruned beyond the end of the other, the shorter is still given up, and only the witnesses can then stop the longer. Replicas that have both joined do not compare again.
To wait there would not do. One long log beside two short ones is also what a replica that lags and one old disk look like, and that must heal by itself. A log is pruned only where the base ledger has made it final, so the longer one is the history that the venue is bound to.

## Two later finds

**Roots that named the wrong place.** Two of 3,000 seeds stopped settling with every node healthy. An archive counts a vote on a root only if it names the hash of the batch's seal. But an idle venue may take a checkpoint
some entries after the seal, and an executor that loaded one named that later hash. This mattered only once the archives had lost that header. The executor now goes back to an earlier checkpoint if they go on asking.

**A lost file of the log.** An entry's term is known only by its file's name. If a file in which a term began was lost, its entries were taken to be of the term before. We mended two of the results in the repair,
and left the wrong terms, knowing of no harm in them. A scripted test then found it: such a replica came to lead, and a deposed leader's overruled entries seemed to match its own, and were committed.
[The listing now shows the loss](log-files.md#a-lost-file), and both of the earlier fixes are gone.

## What remains

A transaction that no witness holds is lost without a sign if most of the sequencers' disks go back to before it. That takes the loss of the resolvers' memory and of the archives' last moments too.
A virtual machine that is rolled back with its memory makes no cold start, and only the chain catches it. The base ledger has no witnesses, since it stands in for a chain that is not ours.

The simulation deals these mistakes in a third of its seeds, and [eight tests](../crates/cli/tests/operations/one_history.rs) deal them to real processes.
