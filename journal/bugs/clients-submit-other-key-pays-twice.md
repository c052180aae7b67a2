# `submit` paid a file again in a shell that lacked the broker's key

**How it showed.** Without `KEELHAUL_KEY` the same command fell back on the venue's key, and paid all 1,000 lines again.

**Cause.** A stream's name means nothing outside its broker.

**Fix.** A file that is all one broker's can be submitted by that broker and by the venue. Before a new stream is begun, the other's is looked at with its key from `cluster.json`. If the broker's key is not there, the venue's is used only if it was asked for.

**Test.** [`submit.rs`](../../crates/cli/tests/api/submit.rs), `a_file_that_is_mended_or_grows_or_comes_with_another_key_is_not_paid_twice`.

**Cost.** One more read for such a file. A broker that lacks the venue's key cannot learn that the venue has submitted its file, as it may not read the venue's streams: see `known_issue_a_broker_pays_again_for_a_file_that_the_venue_has_submitted`.
