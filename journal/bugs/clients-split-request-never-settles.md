# A request in thousands of pieces stayed in doubt for ever

**How it showed.** 8,000 transfers went two at a time. The call timed out, and each resend got no further.

**Cause.** One deadline covered all the pieces, and a resend begins at the first.

**Fix.** Each piece has the whole timeout, so the call ends with all the results, or with `expired` and a count. An unknown outcome has the results so far too.

**Test.** `each_piece_has_the_whole_timeout` in [the conformance suite](../../crates/cli/tests/clients/scripted.rs), for all four clients.

**Cost.** A call that makes progress may last longer than its timeout.
