# A plan from before a recovery could not follow a move of the store

**Found by** an independent test of the operator's tools, by a model.

**How it showed.** The venue was recovered, and later moved its store. With the plan from before both, `recover` said to give `--move-store`, and `init` refused that.

**Cause.** `init` looked at the store as the plan's generation, to which a later one has shut it.

**Fix.** `--move-store` and `--store-is-copy` mark both stores as whichever generation has them. The plan keeps its own generation, so its nodes stay shut out until `recover` has run.

**Test.** `a_plan_from_before_a_recovery_follows_the_store_to_where_it_has_moved_since`.

**Cost.** One more listing in a move.
