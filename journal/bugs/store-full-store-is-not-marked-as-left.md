# A full store was not marked as left

**Found by** an independent test of the fixes to `init` and the store, by a model.

**How it showed.** After `--move-store` from a full folder, archives with their old files backed up there, and a recovery lacked payments that were `backed_up`.

**Cause.** The folder's reserve refused the empty mark, and `init` dropped every error of marking, since the old store may be lost.

**Fix.** Marks may use the reserve. A store that answers and still refuses is named in a warning, and each later `init` tries again. Failing would have blocked a move from a store that is read-only for good.

**Test.** `a_store_that_refuses_its_mark_is_owed_it_until_a_later_init`, in [tests.rs](../../crates/server/node/src/plan/tests.rs). It failed before the fix.

**Cost.** None. A store that does not answer at the move still gets no mark.
