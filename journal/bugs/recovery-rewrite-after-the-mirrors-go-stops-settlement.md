# A rewrite stopped settlement just after a private venue had dropped its mirrors

**Found by** an independent test of recovery and settlement, by a model.

**How it showed.** The operator went from `never` to `always` with no mirrors, and the ledger rewrote its last two entries. Nothing became final until mirrors were added again. [The record](../records-that-only-grow.md) had brought this in.

**Cause.** The archive noted the last certified batch at the ledger's tip. The rewrite dropped that certificate, the record only grows, and so the archive waited for a certificate that nobody could sign. The design had taken the tip for a fact.

**Fix.** An archive takes up the more public choice only once the last certificate is final. Until then it posts headers, and under `always` no more certificates.

| option | verdict |
|---|---|
| Note the last final certificate at once. | The pending ones would be left out, and a new ledger would get their bodies. |
| Publish if the file has no mirrors. | An older file could then publish a private past on a new ledger. |
| **Wait until the tip's certificate is final or gone.** | Chosen, and the only one built. |

**Test.** [`a_venue_that_turns_public_does_not_need_a_certificate_again_that_a_rewrite_has_dropped`](../../crates/roles/poster/src/recorder.rs).

**Cost.** The first body comes about four slots after the last certificate. A venue that turns to `overflow` while it overflows goes on certifying, and counts as private until that pauses. Batches whose certificate a rewrite drops are published, like those that had none yet.
