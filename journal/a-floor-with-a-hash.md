# A floor with a hash

**Problem.** No archive runs during a recovery, so nothing held the ledgers to [their floor](epochs-and-floors.md), and `recover` on old disks [took back final entries](an-independent-attack-on-resume-and-the-upgrade.md#what-it-found).
To compare terms and indexes was not enough. Old copies elect a leader of the same term again, and each empty slot adds an entry to their log.

| option | verdict |
|---|---|
| `recover` compares the head's term and index with the store's floor | Built first, and undone. Empty slots pass it. |
| A hash in `Floor`, which the replicas check | Not built. Their log knows nothing of the chain, and `recover` would still need a check of its own. |
| **Beside the floor, the archives keep the height and the hash of the last final entry, and the number of notes** | Chosen. `recover` reads that from the store and from the archives' folders, and looks the entry up. No message changes. |
| To accept the loss, move `epochs/` out of the store | Rejected. The archives' folders hold it too, and `resume` has an option for just this loss. `recover` now has the same. |

**The archives check it too.** Otherwise an operator who started the venue on such ledgers before recovering it would have had the record replaced by their lower one. An archive ignores a head that falls short of it, so nothing is posted there.

**Three tests were wrong.** They put back or lost the ledgers' disks with the others, and expected a plain `recover` to go on, which was the loss itself. Each now requires the refusal first, and then goes on with the option and all its earlier checks.

## Why the scenario showed the loss only at times

`recovered_on_ledgers_that_outran_the_floor` once passed in CI with the bug in place. Two runs with the older program showed how thin its margin was: the true chain was final up to 12 and 13, and the old disks alone came to 10 and 11.
What they had pending became final on them too, and 300 more transactions add next to no entries. The public asks every 200 ms, and the venue was stopped as soon as all was final, so it could also miss the last ones.
We did not reproduce the pass, so that is its likely cause and no more. The scenario now settles before it trades on, waits until the public has heard the last entry, and requires that the old chain is shorter before it asks `recover`.

## What remains

- The record trails the ledger by the time that an archive takes to hear and save it. What became final while every archive was down is not in it.
- If the store and the archives' disks are put back with the ledgers', nothing remembers.
- At first notes were only counted, a running archive saw only heads, and old ledgers answered the public until somebody stopped them. [The leader now checks the record](bugs/settle-old-ledgers-outrun-the-floor.md).
