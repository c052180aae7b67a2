# After a move to an empty store, an old plan brought replaced secrets back

**Found by** an independent test of recovery, by a model.

**How it showed.** The secrets were replaced, the venue moved to an empty store, and every machine was lost. `recover --new-ledger` took a plan from after the rotation's second step, and the ledger accepted the replaced token again.

**Cause.** Only the store's mark `retired` shows that the last step was taken, and a new store began without it.

**Fix.** Founding an empty store retires the older keys there, if the plan has retired them.

**What is left.** A plan of format 7 from before a rotation passes if the `init` of its own release has since told it of the store's newer key. Its secrets have no `signing_seed`, but the migration also removes that from some plans of 0.4 that were rotated, so that sign was not used.

**Test.** `a_plan_that_accepts_replaced_secrets_is_refused_after_a_move_to_an_empty_store`, in [those of a new ledger](../../crates/cli/tests/operations/recovery/new_ledger.rs).

**Cost.** A few more objects in a new store.
