# `report` deleted the only copy of a day's fails, and its exit code could hide that

**Found by** an independent test of a back office's weeks, and a review of the code, each by a model.

**How it showed.** When the venue had lost a record, a second `report` into the same folder deleted the `fails.csv` that the first had written. If `--books` differed too, it exited with 3, which says nothing of a missing file.

**Cause.** Any earlier file was taken for another day's. The last exit code to be set won.

**Fix.** No file is deleted. One stays if `positions.csv` is unchanged, and if for the fails its first row shows the same date. Otherwise it is renamed. A missing file's exit code comes first.
To leave every file would let yesterday's fails pass for today's. The positions alone do not tell two quiet days apart.

**Test.** `without_a_record_no_earlier_file_is_deleted_or_passes_for_another_days_and_breaks_hide_nothing`, in [the tests of reports](../../crates/cli/tests/api/closes/reports.rs). It replaces an assertion that the file was gone.

**Cost.** A folder that is used for many days may gather files such as `breaks.csv.1`.
