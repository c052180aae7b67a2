# `resume` takes back final entries after a left-out ledger wakes (open)

**Found by** an independent test of the log's fixes, by a model.

**How it showed.** C is excused, and B hangs. C returns, and `resume` has A and C go on. Later C stops, A loses its disk, and B wakes. A second `resume --confirm` made six final heights again, with other hashes. The sequencers' witnesses refused the same scene.

**Cause.** By its own old roster, B has run on and is in every quorum, so `is_covered` takes it to hold every commit. That is true of rosters that the log changed, and not of one that an operator's order replaced.

**No fix is built.** To the two that answer, this looks like the honest case in which C is excused and A was only emptied. `resume` could record its orders in the plan's folder, or in the store, and distrust a replica that one of them left out until it has rejoined.

**Test.** [Its script](../../tests/known-bugs/log-hung-left-out-ledger-takes-back-final-entries.py) is expected to fail.
