# Records that only grow

## The problem

A plan can be copied, and an older copy writes files that look as good as any. The [first fix](bugs/recovery-older-plan-publishes-private-trades.md) had `init`, `up` and `recover` compare the plan's `--publish` with an object in the store. A tester then found four ways past it in an hour, each of which put 31,000 bytes of private trades on the ledger. All had one cause: commands checked, and the node that publishes did not.

## Options

| option | verdict |
|---|---|
| Check in every command, and refuse while the store is away. | `init` must work without the store, and files can be copied out of any folder. |
| Never publish once the ledger has a certificate. | That ends `overflow`, and the way to drop mirrors. A new ledger has no certificate. |
| Put the mode in the log. | It needs a new entry in a pinned format, and a command that reaches a running venue. |
| Let a more private file always win over the record. | The last archive of a rolling restart would undo a deliberate change to `always`. |
| Note the last private batch with every entry. | A write to the store in each slot, and the last one can still be missing. |
| **Number each choice, and have the archives keep the greatest.** | Chosen. |

Only the last was built.

## The design

`--publish` gets a number when it changes: the time in seconds, or one more than any that `init` can see. The greater number wins, and of equal ones the mode that publishes less. A wrong clock can therefore keep a venue private, and never make it public.

Each archive merges its file's choice with a copy on its disk and one in the store, at its start and once in a term. A merge takes the greater of each field, so no order of writes can lose anything for good. It tells the mirrors the result, since under `overflow` they publish too.

An archive takes up a more public choice only once it has read the store and the ledger, and [the last certificate is final](bugs/recovery-rewrite-after-the-mirrors-go-stops-settlement.md). In the same write it notes the last certified batch, so no copy has the new choice without that bound. A recovery that gives the ledger up sets the bound itself, if the venue was still private.
Batches that had no certificate yet at the change are published, as before. Otherwise a venue that has dropped its mirrors could never settle them.

A second record has the replaced signing keys and the ledger's name, whose only witnesses had been the ledger and the plan.

## What it costs

- Each archive lists `plan/` twice in a term, and has two more small files. A venue with no mirrors and no rotation stores nothing.
- A restarted archive offers no body until it has read the store, unless it has its own copy and the chain has no certificate. Nothing new is anchored without the store in any case.
- A new ledger needs mirrors if any batch was private. It certifies all up to the last such batch, also those that were public before.
- A venue that an earlier release ran has no record, so all that it has certified counts as private.

`init` no longer records the mode, so its warning that it could not is gone.

## What remains

An archive that runs on an older file can publish until it next reads the store, which is within a minute of the first archive's restart with `never`. An older plan still brings back its own machines and `--set` options. If the store and all the archives' disks are lost, only the plan is left.
