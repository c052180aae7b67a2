# No proof showed that the last open item was gone

**Found by** an independent test of the core, by a model.

**How it showed.** After the venue's only reservation was released, `prove --item` failed.

**Cause.** The root of a state without rows leaves their hash out, and we had believed that it then shows nothing about them.

**Fix.** It does. The root's second half hashes 64 bytes if there are rows, and the longer catalog if there are none. A `NoRowsProof` gives those bytes. No root changes, and other proofs keep their bytes.

**Test.** The test of items in `closing_proofs.rs`, which had required the failure, and `a_catalog_joined_with_rows_does_not_pass_for_one_without`.

**Cost.** An earlier release's `verify` calls such a proof false.
