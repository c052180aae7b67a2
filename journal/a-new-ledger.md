# Coming back without the base ledger

**The problem.** `deploy/small.txt` keeps the ledgers on the venue's own three machines, and the guide said that a venue which loses every disk can recover. A script that lost all three showed otherwise: `recover` wanted the ledgers, and empty ledgers asked for `recover`.

Reading the code showed the opposite fault under `up`. There `recover` began an empty ledger without a word. The ledger is what shows a store to be an old copy, so an old copy then passed, and a fresh audit passed too.

## What was chosen

`recover --new-ledger`, in both layouts. Without the flag, an empty ledger beside a history is a refusal.

Posting needed no new code. An empty ledger asks for the history after transaction 0, so the pass that was there gathers it all from the tables, and checks it against the backup's headers. Posters have no memory, and go on from the ledger's tip.

| question | options | choice |
|---|---|---|
| Where does the ledger begin? | On running replicas with empty folders, or in folders that `recover` makes. | Both, by whether any replica answers. The guide has the ledgers run during a recovery, but one who has lost every machine may have none yet. Each way uses code that `bootstrap` or `up` had. |
| How does an auditor learn of it? | A new kind of entry, or a note. | A note, so the fold and the entries' format stay. A venue that lies can leave it out either way, and only a saved audit shows that. |
| What does a saved audit compare? | Its state root, or a header's hash. | Both. Two histories can end in one state, and a root says nothing of batches that were anchored and not yet executed. The file had only the header at the start of its codec's segment, so it gained the newest one. |
| May `--take-over` skip the checks? | | No. A venue that runs on by its old ledger's word, and without its store, could not be stopped. |

## A disk of the old ledger

An old replica has a longer log, and may have a higher term, so it could win an election in the new ledger. The ledgers' folders and links ignore generations, since the ledger outlives those.

- **Begin the new log at a high term.** Not tried. The old replica would then follow, with committed entries that conflict.
- **Give the ledgers new node keys.** Not tried. That stops an old machine, but not an old disk under a new file.
- **Name the ledger,** in each folder, in the ledgers' files and in the links between them. This was chosen. Replicas that already run have no file with the name yet, so `recover` has them stamp their folders before it posts anything.

## A wrong guess

We took a ledger to be at work if any replica reported no outage. The test that leaves one of three running failed: that one reported none, and `recover` then blamed a ledger that it could not reach. It now takes a majority.

## What it costs

The whole history goes through the new backup, the archives' disks and the ledger's slots again, and new batches wait behind it. This was run only on the small venues of [the tests](../crates/cli/tests/operations/recovery/new_ledger.rs), and not measured.
