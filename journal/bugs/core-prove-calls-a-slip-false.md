# `prove` exited as for a false proof when its own arguments were bad

**Found by** an independent test of the commands, by a model.

**How it showed.** `--out` in a missing folder, or a `--snapshot` that is no URL, gave exit 1.

**Cause.** [The earlier fix](core-prove-calls-silence-false.md) listed the errors that mean "not checked", so every other one meant "false".

**Fix.** The list is turned round. Only a check that was made and failed, or a batch that the ledger proves wrong, gives 1.

**Test.** `open_items_are_proven_as_they_stood_and_a_file_that_says_otherwise_is_false`, in [closing_proofs.rs](../../crates/cli/tests/closing_proofs.rs). It failed before the fix.

**Cost.** None.
