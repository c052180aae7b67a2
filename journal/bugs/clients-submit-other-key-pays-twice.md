# `submit` paid a file again in a shell that lacked the broker's key

**How it showed.** Without `KEELHAUL_KEY` the same command fell back on the venue's key, and paid all 1,000 lines again.

**Cause.** A stream's name means nothing outside its broker.

**Fix.** A file that is all one broker's has one stream, `file-of-broker-7-…`, and to the venue's key that name means the broker's stream. So whichever key comes second gets the first one's results, even if both run at once. At first `submit` looked at the other's stream with its key from `cluster.json`, but a broker seldom has the venue's, and so paid again. A name that the user chose is still the key's own, and there [the venue's record of runs](clients-submit-mended-on-another-machine-pays-twice.md) refuses the second.

**Test.** [`submit.rs`](../../crates/cli/tests/api/submit.rs), `a_broker_without_the_venues_key_does_not_pay_again_what_the_venue_has_submitted` and `no_broker_can_use_or_end_anothers_run`.

**Cost.** Such a stream takes only that broker's lines, so if the venue mends the file with another's, those go in a file of their own. Its entries show the broker as `stream_broker`, whichever key was used, and a rule that they call counts as that broker's if it holds up the log.
