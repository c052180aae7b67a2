# A damaged record of a close passed for none

**Found by** a model that read the code, in an independent test of a back office's weeks.

**How it showed.** With a damaged object under `closes/`, or a missing part, the day's fails were `not_found`, which tells a broker to stop asking. The manual promises `unavailable`.

**Cause.** The read used the helper for objects that can be made again, to which missing and damaged are the same.

**Fix.** Only a missing directory, or one of a history that was given up, means that there is no record. `report` still writes its other files, and exits with 1.

**Test.** `a_damaged_record_or_a_missing_part_is_unavailable_until_it_is_put_back`, in [the tests of reports](../../crates/cli/tests/api/closes/reports.rs).

**Cost.** `report` waits for its timeout before it says so. `keelhaul iso20022` waits at that close until the record is put back or deleted, where it used to leave out the day's reasons.
