# `submit --close` failed beside one full archive

**Found by** an independent test of a record of requests under faults, by a model.

**How it showed.** It waited 120 s, and said that a disaster could undo a closing that was final.

**Cause.** It waited for the status's `backed_up`, which is the least that any running archive has seen in the store.

**Fix.** It takes the furthest archive's `backup_seq`, from the same status. All write to one backup, and a revocation is confirmed on the same evidence. `backed_up` keeps its documented meaning.

**Test.** `an_archive_that_cannot_follow_the_backup_does_not_hold_a_closing_up`.

**Cost.** None.
