# A recovery set aside a run of the index that could not be made again

**How it showed.** In a long history the file across the backup's start was lost, and so was an older file of the same run. An archive's folder reached back far enough to mend the first, so `recover` set the run aside.
That was shown on the tables alone. By reading, the archives then stop at the older hole, and store nothing until a second `recover`.

**Cause.** In a long history `recover` checks no file from before the backup's start, and it took those to be whole.

**Fix.** Before it sets a run aside, it reads those of the run's files that the new archives will have no history for. The run stays unless they are all intact.

**Test.** `a_run_stays_if_it_also_has_an_older_hole_that_is_not_mended` in [salvage.rs](../../crates/roles/history/tests/history/salvage.rs).

**Cost.** It reads the older files of at most one run, 16 at a time. In a run that stays, the newer hole is left to the archives' checks, which may come only after they have pruned its history.
