# A resolver that reloaded took twice its memory

**Found by** an independent test at full size, by a model, on aaf7d2d3.

**How it showed.** A resolver that needed a checkpoint peaked at 22.5 GiB, where the manual gives it 16.

**Cause.** It kept its old state until the new one was whole, so that it could go back to it if the load failed, or if the log did not continue from that archive.

**Fix.** The first page says where the checkpoint stands, so the resolver decides then. It keeps its state if no page comes, or if the checkpoint is older and the log does not continue from that archive. Otherwise it drops the state, and is like one that was restarted. With 10,000,000 accounts it peaked at 731 MiB, beside the other's 732.

**Test.** `a_resolver_that_reloads_drops_its_state_once_the_first_page_of_the_next_has_come`, in [health.rs](../../crates/roles/resolver/tests/engine/health.rs).

**Cost.** If every archive falls silent after the first page, this resolver serves nothing until one is back. Nothing is lost, as the log is never pruned beyond a snapshot in the store.
