# A request that went in pieces could not be told from a shorter one with the same id

**How it showed.** A split request that was applied whole was submitted again, and got `id_conflict`. A resend with a longer list applied its tail.

**Cause.** The first piece keeps the request's id, and the venue knew only that piece. So the clients guessed: a resend always took a shorter original for a piece, and a first submission never did. After a crash between the first two pieces, no lookup could tell.

**Fix.** Each piece states the length of the whole, as `piece_of`, and the log and the tables keep it with the id. The gateway compares it too. For another cut of the same request it says `id_conflict` with `fits`, which the clients follow as they do after `too_large`. Their lookups and their guesses are gone.
The length alone was too little, so the first piece now [holds the whole list](clients-piece-does-not-bind-its-tail.md).

**Test.** `an_id_stands_for_its_whole_request_and_no_other` in [the conformance suite](../../crates/cli/tests/clients/scripted.rs), for all four clients, and [the gateway's](../../crates/roles/gateway/tests/gateway/ids.rs) `a_sender_is_told_where_its_own_request_was_cut_and_no_other`.

**Cost.** A field in the API, a kind of reference in the log, and a column in `transactions/`. A client of 0.3 does not state it, so it cannot finish a request that another has split.
