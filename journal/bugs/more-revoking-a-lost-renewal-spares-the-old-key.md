# Revoking a key whose renewal a recovery had lost left the older key renewable

**Found by** an independent test, by a model, that followed up leads and known issues. The venue repeated an unconfirmed revocation by the id that it knew, and got `not_found`, which reads as a confirmation. The key's holder then renewed the older key again, and paid.

**Cause.** A revocation ends a key's whole family, but the gateway looked up only the exact id before it proposed one.

**Fix.** If that id is unknown, it revokes the family's key of an earlier epoch, and describes that one. A mistyped id of the same epoch still gets `not_found`.

**Test.** `revoking_a_key_whose_renewal_was_lost_ends_the_older_key`.

**Cost.** None.
