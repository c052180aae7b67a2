# A mirror vouched for a file that held another batch

**Found by** an independent test of settlement, by a model.

**How it showed.** One body's file was given its neighbour's bytes. The mirror stayed healthy, went on signing, and served the wrong body under the right hash.

**Cause.** The scrubber and the server checked only the file's checksum.

**Fix.** Both compare the body with its hash, and a mismatch is mended as any damage is. Nor is such a file's annex kept.

**Test.** `a_mirror_mends_a_file_that_holds_another_batch`.

**Cost.** The scrubber decompresses and hashes each body that it reads.
