# A second new ledger passed for the first

**Found by** an independent test of the operator's tools, by a model, on real processes. The ledgers' folders of one `--new-ledger` stayed in the plan's folder, and the next began from them, under the same name. An audit that had accepted only the first passed, though notes had vanished, and the lost ledger's disks were taken again.

**Cause.** Any ledger with the first note and no batch was taken for the work of an interrupted run.

**Fix.** It is that only if the store has the note's generation among its marks, and no lease of that generation or a later one. Otherwise `recover` refuses, and says which folders to move.

**Not chosen.** Asking whether the plan names that ledger: a run that stopped after writing the plan must be repeatable, and an older plan names none. Moving the folders away unasked: they may be the rescued ones of a ledger that has notes, and so is not lost.

**Test.** `a_second_new_ledger_does_not_begin_from_the_folders_that_the_first_has_left_behind`.

**Cost.** None.
