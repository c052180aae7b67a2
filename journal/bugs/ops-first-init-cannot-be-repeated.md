# A first `init` that was killed left a store that the next one refused

**How it showed.** A first `init` or `up` was killed just after it had marked the store. Run again, it said that the store belongs to another venue.

**Cause.** The marks were made with secrets that were not on disk yet, so the second run drew others.

**Fix.** A new plan is saved as `plan.draft` before the store is touched, and a second run takes the venue's name and keys from that. The draft becomes `plan.json` by a rename, so a folder that later loses its plan has none.

**Test.** `a_first_init_that_stops_once_it_has_marked_the_store_is_finished_by_the_next`, in [the plan's tests](../../crates/server/node/src/plan/tests.rs).

**Cost.** An `init` whose store is refused leaves that one private file behind.
