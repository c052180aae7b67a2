# A false start of a segment hid a wrong body from audits that began at a snapshot

**How it showed.** A venue posted garbage where the body of batch 3 belonged, and the true body after it, in a new segment that its watermarks named. The plain audit called batch 3 wrong.
`audit --batch 3` and `--follow` passed it from the snapshot after batch 2, and `verify --final` called it final.

**Cause.** They began to decode wherever the entry that ended batch 2 said, and nothing checked that entry's claim.

**Fix.** They [begin](../../crates/ledger/audit/src/seek.rs) at the segment that the entries before it name, and make every check of the plain reader from there on, so the unchecked way of reading is gone.
A body that ends in an entry which does not claim it now makes its own batch wrong, and not a later one. So if the chain holds through the snapshot's batch, every claim that was believed is true,
and the findings are those of the plain audit. A fault in an earlier segment, such as a withheld body, still takes the whole audit to find, as an earlier false root does.

**Test.** `a_false_start_of_a_segment_hides_no_wrong_body_from_those_who_start_there`, `a_body_that_the_watermarks_leave_out_makes_its_own_batch_wrong` and `whatever_is_wrong_after_a_snapshot_is_found_from_it`, in [forgeries.rs](../../crates/ledger/audit/tests/settlement/forgeries.rs).

**Cost.** A start within the first entry of a segment decodes the segment before it, which takes up to 20 s.
