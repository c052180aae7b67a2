# A restarted clerk forgets which instruction of a date was matched first (open)

**Found by** a check of the limits against the promises, by a model.

**How it shows.** After both clerks have restarted, even one at a time, instructions of one date go in the order of their keys.

**Cause.** An instruction's row does not say when it was matched. A clerk learns that only from the writes that it sees.

**What we weighed.** None of these was built.

- Putting the number of the match in the row is the whole fix. It changes the state's root, so it needs a feature level, and cannot help rows that exist.
- Replaying the archives' writes reaches back only as far as they are kept, while an instruction is often matched days ahead.
- Reading the history has no bound, since nothing says how old the oldest open instruction is.
- Asking the other clerk needs a new link and message, and fails at a cold start.

**Test.** `known_issue_restarted_clerks_know_which_instruction_was_matched_first`, in [the clerks' simulated tests](../../crates/testing/sim-cluster/src/run/clerks/tests.rs), is expected to fail.
