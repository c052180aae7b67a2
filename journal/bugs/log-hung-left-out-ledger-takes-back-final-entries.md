# `resume` took back final entries after a left-out ledger woke

**Found by** an independent test of the log's fixes, by a model.

**How it showed.** C is excused, and B hangs. C returns, and `resume` has A and C go on. Later C stops, A loses its disk, and B wakes. A second `resume --confirm` made six final heights again, with other hashes. The sequencers' witnesses refused the same scene.

**Cause.** By its own old roster, B has run on and is in every quorum, so `is_covered` takes it to hold every commit. That is true of rosters that the log changed, and not of one that an operator's order replaced.
To the two that answer, this looks like the honest case in which C is excused and A was only emptied.

**Fix.** `resume` remembers its own orders, and the replicas' protocol is as it was. Once the ledgers have resumed, it records the term and index of an entry that a majority holds. A later `resume` refuses if the best log ends before that. A log that reaches it has the new roster too, so the old argument holds from there.
The command may be interrupted before it sees that entry. So before its orders it records whom it leaves out, and the best log's term. While such a replica answers, another is silent and no log has a later term, it refuses too.
The record is kept twice: beside the plan, since the store may be away, and in the store, since the next run may use a copy of the plan.
The check of the best log [had two gaps](log-resume-admits-a-copy-of-a-left-out-ledger.md) and [refused an honest case](log-resume-refuses-after-ledgers-were-copied.md). A check of each disk that is to be admitted has replaced it.

**Not chosen,** by reasoning.

- To distrust B until it has rejoined, as we first meant to. A disk that has copied B's looks whole even once B is gone, and no command runs when B rejoins.
- To ask the posters what is final. They keep nothing on disk, and were down in this scene.
- To refuse whenever a copy of the record is out of reach. The base ledger would then need the venue's store in order to resume.

**Tests.** `resume_refuses_a_hung_ledger_that_it_once_left_out_by_either_copy_of_its_record`, on real processes. resumptions.rs simulates the scene with B as leader and as follower, an interrupted command, and the honest cases.

**Cost.** A `resume` of the ledgers reads the store once and writes to it twice, and waits up to 3 s for each. It takes one more survey, which is 3 s beside a hung ledger.
If it was interrupted before its orders took effect, and the missing ledger then returns while another goes, the next one refuses without need.

**What remains.** An older release's `resume` left no record. Nor is there one for a run on a copy of the plan that cannot reach the store, which says so. A script showed that.

**Since fixed** by [epochs and floors](../epochs-and-floors.md). The record has gone. The scene is a passing test in [resuming.rs](../../crates/cli/tests/operations/resuming.rs).
