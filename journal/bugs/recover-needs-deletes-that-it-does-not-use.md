# A bucket that denies deletes could no longer be recovered

**Found by** an independent test of the fixes to recovery, by a model, before any release had it. The rehearsal passed, and `--confirm` refused a venue that it used to recover in full.

**Cause.** [The new trial of a delete](outside-no-hard-links-no-recovery.md) ran in every recovery. Our wrong guess was that every recovery deletes.

**Fix.** It runs only if the rehearsal has found files of the tables or the index to set aside.

**Test.** `claims::a_store_that_denies_deletes_is_refused_only_by_a_recovery_that_needs_them`.

**Cost.** One more listing of the tables. A recovery that must delete only a snapshot of a lost batch still stops halfway on such a bucket, and can be run again.
