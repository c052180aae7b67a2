# Another node's answer could abort a gateway, or falsify a proof

**Found by** a review of the code, by a model.

**How it showed.** In tests, a gateway passed on a cut path, a true path of another account, an answer of another kind, and entries that do not decode. Its handlers unwrap or believe each. Results without dispositions aborted it at once.

**Cause.** An answer was matched to its question by its id alone.

**Fix.** `answers.rs` checks kind, length and encoding where an answer arrives, and that a path is of the balance that was asked for. A misfit is dropped, so the next node's answer counts. Checks in the handlers could only have failed the call, and a new handler could have forgotten them.

An answer that is well formed and untrue is still believed, as resolvers and archives are trusted. We have not shown that no such answer can trip an assertion, such as an outcome that its transaction cannot have.

**Test.** `crates/roles/gateway/tests/gateway/answers.rs`.

**Cost.** Entries and results are decoded once more, on the gateway's thread. That was not measured.
