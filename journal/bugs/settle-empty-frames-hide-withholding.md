# Empty frames suppressed the warning of withheld bodies

**How it showed.** A venue that anchored a batch and then filled its entries with frames of no transactions passed the audit, with no warning.

**Cause.** The warning is given only if the ledger had room, and such frames took up room without ending a batch. It also believed the watermarks of entries that were not final, which the venue can take back before any audit checks them.

**Fix.** A frame with no transactions makes its batch wrong. No poster has ever made one. The warning believes only final watermarks.

**Test.** `empty_frames_cannot_stand_in_for_a_withheld_body` and `a_claim_that_is_not_final_hides_no_withheld_body`, in [forgeries.rs](../../crates/ledger/audit/tests/settlement/forgeries.rs).

**Cost.** The warning lasts until the body is final, which is two slots longer.
