# An audit in ranges left out mirrors' keys

**Found by** an independent test of settlement, by a model.

**How it showed.** It listed three keys where the audit from batch 1 listed four. That list is the only check that the venue has not signed certificates itself.

**Cause.** The report was the last range's, with only `bytes` added up.

**Fix.** The keys of all ranges are joined.

**Test.** `an_audit_in_ranges_lists_the_keys_that_signed_only_early_certificates`.

**Cost.** None.
