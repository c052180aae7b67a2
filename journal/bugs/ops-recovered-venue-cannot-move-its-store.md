# A recovered venue could not move its store

**Found by** an independent test of the operator's tools, by a model.

**How it showed.** `--move-store` and `--store-is-copy` refused a true copy. A move to an empty store succeeded, and then every node refused that store, so nothing was backed up.

**Cause.** `init` put its own handle to the store together, and left out the generation's name. Its own store then seemed a rival's, and a new one got no mark with that name.

**Fix.** It opens the store as the nodes do.

**Test.** `a_recovered_venue_moves_its_store_and_moves_back`, in [tests.rs](../../crates/server/node/src/plan/tests.rs). It failed before the fix.

**Cost.** None.
