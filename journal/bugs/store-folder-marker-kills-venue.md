# An empty S3 object named `owner/` aborted every sequencer and archive

**How it showed.** Consoles and copying tools make such markers. The nodes died again at each restart, and so did `recover`.

**Cause.** S3 lists the marker under the folder's own name, and the code cut that prefix off each key unchecked. A name with `//` or a control character failed the whole listing instead.

**Fix.** A listing shows only valid keys below its folder. On S3 the others are taken out of the answer before the library parses it.

**Test.** `a_bucket_lists_only_valid_keys_and_tells_a_bad_object_from_a_busy_server` in [the store's tests](../../crates/platform/store/tests/stores.rs).

**Cost.** None.
