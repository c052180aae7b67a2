# The annexes' key follows the log

**The problem.** `rotate` [replaced the store's key](versions-of-the-stores-key.md), but annexes and postscripts stayed sealed with the first one. Its thief could read every later stream's name and key's id on the public ledger.

## Where the version comes from

Only the last option was built, and nothing was measured.

| option | what is wrong with it |
|---|---|
| Each archive's own file | Files arrive at different times, so two archives would make different bytes for one batch. |
| A time or a batch's number that `rotate` writes into the files | An archive that gets its file late has sealed past that point already. |
| A field in each seal | It changes an entry that is on disks, and batches also end at a `set_date`, with no seal. |
| An entry of its own, which the leader appends when its file has a new key in use. **Chosen.** | One more kind of entry, and one more page in a checkpoint. A venue that never rotates has neither. |

The first step of a rotation gives every archive the key, and the second has the leader name it. The registry keeps the highest version, so a leader with an older file cannot go back. An archive that lacks the key waits, since any other would give it other bytes.

The sealed bytes do not name their version. So their format is as it was, old chains need no migration, and a reader tries each version in turn.

## Recovery

The log may be lost with the entry in it. So an annex that is made anew after a gap gets the key in use, or the newest that opened anything.

A plan learns of rotations from the store's marks. An old plan with an old store learns of none, and would have lost every later annex on the ledger, which it could read before this change. So a recovery also tries the 1,000 versions after the plan's. The new generation goes on with the newest that opened anything, and its nodes get that key.

## What stays

What was sealed before the second step stays on the ledger, readable with the old key.
