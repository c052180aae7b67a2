# An archive that cannot write to the store is healthy

**Found by** an independent test of the core, by a model.

**How it showed.** One archive's writes all failed while another uploaded, and it answered 200.

**Cause.** Health asks whether the backup moves, and not who moves it. The uploader also forgets a failed write at its next good read.

**Our wrong guess.** We thought that each archive needed a trial write at intervals, which would add to [an idle venue's bill](../an-idle-venues-bill.md). But each already writes its lease every 5 s, and dropped the error.

**Fix.** An archive is unhealthy until it has written its lease once, and whenever it has not for ten slots, or 30 s if that is longer. That is as long as `backed_up` may stand still, so a short outage of the store changes nothing. A write that hangs counts too.

**Test.** [`an_archive_that_stands_by_is_unhealthy_while_it_cannot_write_to_the_store`](../../crates/server/recovery/src/lease/tests.rs). It replaces a test whose archives ran without the lease, as no real one does.

**Cost.** No more calls. The archives of an idle venue are now unhealthy too, once the store has been away for two minutes.

**What remains.** Credentials that allow the lease's key and forbid the backup's show only in `backup_failures_total`.
