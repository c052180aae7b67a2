# A second history on the ledger passed for the first

**How it showed.** A venue posted a true history, some empty entries, and then another history from batch 1. `audit --snapshot` passed it, `verify --final` proved a balance that
did not exist, and a challenge was rejected. Only the plain audit saw the fork.

**Cause.** Every other command found its place by a binary search on the watermarks, which the venue writes. The referee stopped reading at the first fault, and so never saw the second headers.

**Fix.** The binary search is gone. An [outline](../../crates/ledger/audit/src/outline.rs) reads the entries from the first, and holds their headers and watermarks to each other without decoding a body.
Every search uses it. If it meets a flaw, an audit starts from batch 1 and a proof fails. The referee reads on past a fault, and upholds the challenge of any batch from the first that was posted again.
It still halts nothing unasked.

**Test.** `a_second_history_misleads_no_search` and `a_challenge_of_a_batch_with_a_second_history_is_upheld_though_it_was_rejected_before`, in [forgeries.rs](../../crates/ledger/audit/tests/settlement/forgeries.rs).

**Cost.** `verify`, `prove`, audits from a snapshot and a recovery that needs bodies from the ledger now read it from the start: up to 1.89 GB, and under a megabyte of memory, for each day of the chain.
A batch can have two verdicts, of which the last counts.
