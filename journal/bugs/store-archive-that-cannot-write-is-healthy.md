# An archive that cannot write to the store is healthy

**Found by** an independent test of the core, by a model. It is open.

**How it showed.** One archive's writes all failed while another uploaded, and it answered 200.

**Cause.** Health asks whether the backup moves, and not who moves it. The uploader also forgets a failed write at its next good read.

**What we weighed, and did not build.** It could remember the failure until a write succeeds. But an archive that stands by makes no upload. It would never learn of the fault, and after an outage of the whole store it would stay unhealthy for ever. So each archive needs a trial write at intervals, which adds to [an idle venue's bill](../an-idle-venues-bill.md).

Nothing is lost meanwhile, as nothing is anchored or pruned beyond the backup. If the other archives stop, this one says that `backed_up` stands still.

**Test.** `known_issue_an_archive_that_cannot_write_to_the_store_is_unhealthy_while_another_uploads`, which is expected to fail.
