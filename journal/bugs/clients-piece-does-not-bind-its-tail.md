# An id that was reused for a list with the same first piece applied the other list's tail

**How it showed.** A request for 1, 2, 4, 8 and 16 was cut after two, and stopped there. Under the same id, 1, 2, 4, 8 and 99 was told `ok`, and paid the 99. It should have got `id_conflict`.

**Cause.** A piece stated only the length of the whole.

**Fix.** The first piece holds all the transactions, and `take` says how many to apply. The gateway keeps a fingerprint of them all with the id, and compares it as it did the length. No client sends a later piece before the first has its results. The gateway makes the fingerprint because only it has the canonical encoding, which is the same whichever client sent the list.

**Test.** [`scripted.rs`](../../crates/cli/tests/clients/scripted.rs), `an_id_stands_for_its_whole_request_and_no_other`, for all four clients; and the gateway's [`ids.rs`](../../crates/roles/gateway/tests/gateway/ids.rs), `a_sender_is_told_where_its_own_request_was_cut_and_no_other`.

**Cost.** A request that is cut travels whole once more. The API has the field `take`, and a piece's reference in the log and the tables has 63 bits in place of 32.
