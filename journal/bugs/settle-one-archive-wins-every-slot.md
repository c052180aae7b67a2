# One archive with little to offer wins every slot

**Found by** an independent test of settlement, by a model, in two forms.

**How it showed.** Under a backlog, the archive nearest the posters lost its way to the store, and nothing was anchored for 43 slots. With `--publish never`, the nearest reached too few mirrors, and nothing became final for 40.

**Cause.** The ledger takes the first append, and an archive went later only if its body was not ready. One without new headers or without a certificate counted as ready.

**Fix.** An archive also goes later if it lacks a certificate that it wants, if its stream has diverged, or if a peer has announced later headers in the backup. It still posts in that slot if nobody else does.

**Tests.** `the_nearest_archive_does_not_take_every_slot_while_it_reaches_no_mirror` and `the_nearest_archive_does_not_take_every_slot_while_it_has_no_new_headers`, in `crates/ledger/audit/tests/settlement/mirrors/mod.rs`.

**Cost.** If every archive lacks something, an append has as little as a quarter of its usual lead.

**What remains.** With `--publish overflow`, an archive that hears no gateway at all does not know that a certificate is wanted, and posts bodies.
