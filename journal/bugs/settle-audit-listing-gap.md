# `audit --follow --transactions` left lines out after a failed write

**How it showed.** The disk was full for two seconds. The audit said that it would try again, and exited with 0. Its file lacked transactions.

**Cause.** A failure to write was taken for an outage of the ledger, but the audit had already passed the transaction. A failure to write `--state` was passed over likewise.

**Fix.** A failure to write either file ends the audit with 2. The listing is cut back to the last whole batch even then.

**Test.** `an_audit_that_cannot_write_its_files_fails_though_it_follows_the_ledger`, in [settlement.rs](../../crates/cli/tests/settlement.rs).

**Cost.** An audit that follows the ledger must be started again after its disk was full.
