# `up --store` took a link to a store that the venue had left

**Found by** an independent test of the operator's tools, by a model, as a lead. Another model reproduced it.

**How it showed.** A venue moved its store after 14 transactions, and made 70,000 more. With the new store unmounted, `up --store LINK` started on the old one, with no flag and no word.
The archives had pruned, so `stored` fell back to 14, they were unhealthy, and the log answered `pruned`. A recovery would have taken 65,050 transactions from the base ledger. A link to the current store showed none of this, and archives that had pruned nothing filled the old one again.

**Cause.** [`up` needs no flag if the plan's store is gone](ops-up-leaves-two-live-stores.md), as after `mv`. The mark that says "left" is made of the store's URL, so a link or a rename hid it. `init` with an older `plan.json` got past the mark in the same way.

**Fix.** Without a flag, `up` takes no other store that bears such a mark under any name. `init` takes no new spelling of a store that is marked as left under the old one.

**Not chosen.** To resolve the link would miss a rename or a second mount.

**Test.** `a_store_that_was_left_is_not_taken_unasked_under_another_name`, in [the plan's tests](../../crates/server/node/src/plan/tests.rs).

**Cost.** A current store can have inherited a mark, if it was copied from one that was left. After a rename, that needs `--move-store`.

**What remains.** A stale copy that the venue never used bears no mark. If the plan's store is gone, `up --store` takes that copy, as it would a restored one.
An independent test of the fix, by a model, found that the left store is also taken at the current one's path, since the check runs only if the URL changes. To run it always would refuse a current store that has inherited a mark, so the mark would first have to say which move it is from. Its script was expected to fail, until [stores got ids](../a-store-has-an-id.md).
