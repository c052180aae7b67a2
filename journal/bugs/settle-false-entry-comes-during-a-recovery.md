# A false entry that came during `recover` was believed

**Found by** a review of the limits, by a model.

**How it showed.** A thief of the signing key appended an entry that claimed a body and had none, after `recover` had decoded the ledger's end. The new generation showed it as `published`, and pruned by it, until the referee's verdict.

**Cause.** The check came before the succession, and looked only at included entries. The new archives [vouch for all before the succession](settle-gateway-believes-a-wrong-entrys-watermarks.md#left).

**Fix.** Once the succession is final, `recover` decodes what the ledger has come to claim since. It fails before the generation counts, and names `--correct`.

**Cost.** One more segment is decoded, but only if more was published during the recovery.

**What remains.** Where no archive has a record, as after an upgrade from 0.5, all that is final is believed. To check only the last segment would not help, since a thief can claim a new one. The whole chain takes a ninth of the time that a full ledger has run, so it would have to be decoded in the background. We did not build that.

**Test.** `a_recovery_refuses_a_false_body_that_is_signed_after_its_check`.
