# A younger instruction took what an older one was free to take

**Found by** an independent test of the books, by a model.

**How it showed.** One request released a hold and brought the bonds. The younger delivery got them in 15 of 15 rounds.

**Cause.** The freed instruction waited for its facts to be read, while the gain made the younger one ready at once.

**Fix.** An unread instruction is tried before any younger one. If its facts must be read, younger ones of its two accounts wait for that read.
Holding up all younger ones would cost a round trip for each instruction whose rule reads an unknown fact.

**What is left.** One that a rule has denied is tried again only in spare time, so a younger one can still pass it.

**Test.** `an_older_instruction_that_is_freed_as_the_securities_arrive_gets_them`, in [the clerks' simulated tests](../../crates/testing/sim-cluster/src/run/clerks/tests.rs).

**Cost.** Such a younger instruction waits for one read.

**What an independent test of the fix found,** by a model. An older instruction that an `issue` had funded stayed parked while that balance was read, and was passed. A younger rival now waits for that read too. The test is `an_older_instruction_that_an_issue_funds_goes_before_one_that_a_transfer_funds`.
