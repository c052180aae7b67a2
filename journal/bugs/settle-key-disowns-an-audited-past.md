# A key could disown batches that an audit had passed

**Found by** a review of the code, by a model.

**How it showed.** A chain with an unsigned batch was audited, and then got a key with `has_unsigned_past: false`. The resumed audit began again, without a word about what it had passed.

**Cause.** The reader took the earlier entries for a thief's, as they would be on a new venue's ledger.

**Fix.** An audit that has passed such batches says so, and goes no further. A resumed one exits with 2.

A fresh audit still only counts them as skipped. We looked for a rule in the ledger alone, and there is none: a thief who appends a sound chain before a new venue's key leaves the same bytes, and that must not fail an audit.

**Test.** `an_audit_that_has_passed_unsigned_batches_stops_if_the_key_disowns_them`.

**Cost.** An auditor who had passed a thief's batches must remove its state file.
