# One lost old file left no way onto a new ledger

**Found by** an independent test of the operator's tools, by a model.

**How it showed.** The ledgers' disks were lost, with one old file of `transactions/` that no mirror had. `recover --new-ledger` refused, also with the `--accept-lost-tables` that it advised, though a snapshot and the backup had the whole book.

**Cause.** A recovery gathers all that is yet to be posted, and for a new ledger that is everything.

**Fix, in part.** If only that stands in the way, `--accept-lost-tables` now does without, and the report says `cannot_settle`. The venue serves reads, trades and anchors its headers. If the file turns up, another recovery posts it all.

**What remains.** Until then nothing becomes final, so the backlog fills. The ledger's stream and a mirror's signature both run from batch 1, and the referee and an audit execute from there.
We weighed a certificate without signatures, to stand for a gap. But a thief of the signing key could use it to skip any body, and the referee would need a snapshot to go on from. It takes a chain that can begin at a state root, which every auditor must learn to read. That would also mend [the mirrors' refill](recover-cannot-give-up-an-old-file.md). We did not build it.

**Tests.** `a_new_ledger_begins_without_an_old_file_and_all_settles_once_that_is_found`, and `known_issue_a_new_ledger_settles_past_a_file_that_was_given_up`, which is expected to fail, in [answers.rs](../../crates/cli/tests/operations/recovery/answers.rs).

**Cost.** With that flag, a rehearsal may make a second pass.
