# A slow request right behind the venue's first `set_rule` could not be struck

**Found by** an independent test of execution, by a model. Another broker's payment had no result after 15 s.

**Cause.** While no asset has a rule, the engine keeps nothing by which to undo. It looked only when a pass began. So the pass that set the first rule marked the next request's first transaction as irreversible, and no resolver objected to that request.

**Fix.** It looks before each transaction.

**Test.** `what_follows_the_first_set_rule_in_the_same_step_can_be_undone`, in [undo.rs](../../crates/core/engine/tests/engine/undo.rs). The payment now waited 0.3 s.

**Cost.** One read of a field for each transaction.
