# A false memo that ended before it began had a gap's payment made twice

**How it showed.** In the simulation, a thief with a poster's file left a memo of ids whose oldest was newer than its newest. After a recovery from the base ledger, a request from the gap was sent again under its id, and was sequenced a second time.
A like memo of closed times had slow clocks apply an id that had been called `expired`.

**Cause.** The times went unchecked into a list that is searched by halves. Its ends were then out of order, and the search missed true stretches.

**Fix.** The list takes no such stretch. Any other only adds to what it holds, since stretches are joined and never dropped.
A thief can still [leave a true memo out](log-thief-publishes-without-memos.md), or [weaken the guard against slow clocks](store-false-memo-blocks-recovery.md).

**Test.** In [the simulation](../../crates/testing/sim-cluster/src/run/gaps/clocks.rs): `a_false_memo_of_ids_that_ends_before_it_begins_does_not_hide_the_true_ones` and the one after it. Also `no_stretch_hides_another`, beside the list.

**Cost.** None.

[The annex](../the-annex.md) has since replaced this mechanism and its tests.
