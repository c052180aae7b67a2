# Keeping a close

**The problem.** [The record of a close](reasons-at-the-close.md) was made once, in memory, and the next checkpoint waited for it for 60 s. Independent tests lost it in four ways, with every node healthy: by [a rotation](bugs/closes-rotation-ends-the-records.md), [a restart](bugs/closes-restart-in-a-store-outage.md), and [a recovery or a correction](bugs/closes-recovery-disowns-a-record.md).
Only the chosen designs were built. The others were judged from the code, so no figure below is a measurement of them.

## Until the record is made

| option | for | against |
|---|---|---|
| Make no checkpoint until the record is on the disk | It deletes the timer, and adds no file. | The log is pruned only up to a checkpoint, so the sequencers' disks would wait too. Once the archive is 48,000,000 transactions past its checkpoint, the brake stops the venue while the next is made. Trading goes on after a `set_date`, so that is under a minute at the peak. |
| Keep the old checkpoint until the store has the record | No file for the record | An outage of some days keeps an image of the state for each. A recovery could not take the record from the folder. |
| **Keep the old checkpoint beside the new ones, and then the record** | Checkpoints, the brake and a restart wait for nothing. | Two new kinds of file |

Before each checkpoint, the file `unrecorded` lists the closes that it passes, each with its own checkpoint. That is all that a separate process would need to make the record. The record then lies in `close.NUMBER`, without proofs, and a second task proves and stores it.

A snapshot waits for the records before it. Refills and recoveries begin at a snapshot, so whoever loses a disk meets the close again.

What is kept is bounded:

- The checkpoint waits only for work on this machine. That gets the node's own priority once it is overdue, or a disk is short of room.
- If a disk is short of room, snapshots wait no longer, and a close whose files cannot be read is given up.
- A record that would take over half of the free room goes straight to the store. A write to a full disk waits, and would have kept the checkpoint for ever.
- `/health` names a close that has waited for 10 slots, and an alert names an archive that gave one up.

## After a recovery

| option | why not |
|---|---|
| Count a record as far as the tables were kept, as before | The tables can end days before the history does. |
| A second list beside `tables_kept`, in the plan and every node's file | The plans of 0.6.0 lack it, so the records that its recoveries disowned would stay so. |
| Count it as far as brokers are told that the history was kept | A correction that changes no result may still change a balance, and so a shortfall or a reason. This was the first design, and reading it against a resolver with bad memory ended it. |
| **Read each recovery's lineage in the store, and have a recovery record the closes that it executes** | |

A correction vouches only for the checkpoint that it began with, whose root was true. It executes all that follows on the whole state, so it makes those records again at little cost. Any other recovery does so if the rehearsal finds one missing, and begins at the checkpoint that an archive had kept for it.

A record is missing if the *new* generation could not read it whole: [an independent test](bugs/closes-recovery-leaves-a-record-unmade.md) found four ways round the first test of that. Only the end of a pass shows how far the recovery vouches for the state, so the second pass takes that figure from the rehearsal. A recovery that cannot read or store a record stops.

The lineages of 0.6.0 hold all that is needed, so no format changed. But a correction by 0.6.0 made no records, and nothing shows whether those after its checkpoint are true. They stay `not_found`.

## What it costs

- Each archive writes each record to its disk once: 117 MB for a million open instructions.
- A page of a close that lies past the tables' end at a recovery reads one more object for each recovery since, for its directory and again for its part.
- A recovery that lacks a record executes twice what follows its checkpoint, and holds the record in memory beside the state.

## What was left

Nothing made a record again in a running venue, and an archive gave one up after three restarts in the middle of its work. [Making a close again](making-a-close-again.md) ended both.
