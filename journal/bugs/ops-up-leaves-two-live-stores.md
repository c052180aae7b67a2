# `up --store` left the old store looking live

**Found by** an independent reading of the operator's tools, by a model.

**How it showed.** `up` ran on a store, then on a copy of it, and then on the stale first one again, with no word. An older `plan.json` would also have recovered from that.

**Cause.** Only `init` asked why the store changes, and marked the old one as left.

**Fix.** `up` takes the same steps and flags. To mark the old store unasked would let a drill shut the true one. If the old store is gone, as after `mv`, no flag is needed.

**Test.** `answers::up_moves_a_store_only_if_asked_and_then_no_old_plan_recovers_from_the_stale_one`.

**Cost.** A script that gives `up` a copy of its store needs `--move-store` or `--store-is-copy`. A move takes 10 s more.
