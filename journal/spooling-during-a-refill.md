# Spooling during a refill

**The problem.** A national book takes 30 to 70 s to refill, and 200,000 transactions a second fill a resolver's 256 MiB of blocks in 10 s. So [trading stopped](bugs/store-trading-stops-for-a-refill.md) when all archives had lost their disks.

## Options

Only the last was built.

| | why not |
|---|---|
| A larger buffer | 70 s are about 2 GB, and a longer refill needs more. |
| The resolvers drop the blocks, and one makes them again | It is the least code. But every such refill would cost one resolver a load, and all of those rules a second run, while the other serves alone. |
| The archive begins a segment in mid-log, and joins it up later | A record needs the registry, which comes only with the refill. And what is stored would have a gap, which pruning, the backup and every reader would have to know of. |
| A spool that is synced, and read after a restart | That is a format to keep for ever. An old or copied disk could bring another history's blocks, and stop the archive. |
| **A spool that is only a delayed message** | |

## Why it loses nothing

Any message may be delayed or lost, and the spool does only that to replies of blocks. They leave it through the same checks of epoch, chain and feature level as any that arrive.
What an archive calls stored and durable does not include them, so neither does what it releases of the log.

A resolver drops spooled blocks only once its buffer is half full. The log still has their entries. If every spool is lost, or the backup ends before the spool begins, the archives are stranded after their refill, and a resolver rewinds to make the blocks again, as it did before.

## Backing it up

At first [nothing of a spool was backed up](bugs/store-refill-is-not-backed-up.md). Only the last of these was built.

| | why not |
|---|---|
| Make pieces of the spool | A record needs the registry, which comes only with the refill. |
| Have the sequencers upload their log | They would need the store at full rate, beside their syncs, and a recovery would have to judge their entries as it does a log's. |
| Only one archive uploads | Each spool may begin elsewhere, and is lost with a restart. A hand-over would leave gaps. |
| **Each archive uploads its spool's entries, without their writes** | |

A recovery has the registry, so it makes the records itself. The entries were executed, so they are committed, and their strikes are settled.
The pieces lag by the whole refill when it ends, so the archive goes on in this way from its own files until they have caught up. The next snapshot deletes the objects.

## Wrong guesses

- **To spool while a refill is running.** A store that is away fails each try at once, and between tries the buffers would fill. The rule is now that the log continues from no archive that can be heard. Otherwise the old ways work: a peer takes the blocks, or a resolver makes them.
- **To treat spooled blocks as durable at once.** Then a short restart of the only archive that has its disk would have cost a rewind.
- **That the download is all of the wait.** An archive then takes in every block since the snapshot, at about 3,600,000 transactions a second, and did so on its own thread. All three would be deaf together. One that spools now has a worker do it, and touches none of its other files meanwhile.

## What still stands in the way

- No root is made during a refill, so [the brake](../crates/roles/gateway/src/admission/brake.rs) stops the venue 16,000,000 transactions after the last one. That is 80 s at 200,000 a second ([test](../crates/testing/sim-cluster/src/run/tests/refills.rs)). To lift the brake would only move the stop: the executors get their deltas from the archives, so they would have the whole refill to make up. A gateway that starts during the refill [counts from the last anchored transaction](bugs/core-gateway-that-starts-in-a-refill.md), so on an older venue it refuses if the base ledger is away too.
- If the store was away before the archives were emptied, the spool may not join the backup's end. It then helps a recovery only if a sequencer's log fills the gap.
- Archives that are down spool nothing, so the buffers still fill after 10 s without any.
- It has run with a slow store on one machine, and in the simulation, but not at full size.
