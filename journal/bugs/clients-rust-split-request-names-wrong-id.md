# The Rust client named a piece's id for a split request that was in doubt

**How it showed.** The answer to the first piece was lost. Sending the request again with the id in the error gave `id_conflict`, and a new id then paid 4,548 of 2,500.

**Cause.** Each piece had a random id, and a request with the caller's id was never split.

**Fix.** Pieces' ids are derived as in the other clients, for any request. `Failure::progress` has the request's id, the confirmed results, and whether the rest is refused for certain. `Client::resend` settles it.

**Test.** `an_id_stands_for_its_whole_request_and_no_other` in [the conformance suite](../../crates/cli/tests/clients/scripted.rs), for all four clients. Its stand-in gateways now take sessions.

**Cost.** A split request can no longer outlast its id by taking new ones. After about a minute the rest is refused, and the failure says so.
