# A thief who publishes without memos can have a gap's payment made twice

**How it showed.** In the simulation, a poster whose memos nobody could read published a true payment while the other was paused. After a recovery from the base ledger, it was sent again under its id, and was sequenced a second time.

**Cause.** Posters take all that is published to have its memos, and `recover` takes transactions that no memo covers to have had no ids.

**Fix.** None, and none has been tried. Honest posters could post their own memos for all that another has published, which would leave only the time until they have done so.
Nothing that `recover` reads can close that: the thief holds the memos' key, so the ledger can be made to look just as it would if those transactions had had other ids. It would have to doubt every id up to the end of the gap, and only a clock could say when that was.

**Test.** `known_issue_a_payment_that_a_thief_published_without_its_memo_is_not_taken_again_after_a_gap` in [the simulation](../../crates/testing/sim-cluster/src/run/gaps/clocks.rs).

**Cost.** None.
