# Mirrors stayed doubled in one site after a lost one was replaced

**Found by** an independent test of the fixes to `init`, by a model.

**How it showed.** The far site's nodes were replaced in the east, and later moved to a new third site. Its mirror stayed in the east, so losing that site would have ended all certificates.

**Cause.** [An earlier fix](ops-init-refuses-its-own-placement.md) ranked staying in place above an even spread.

**Fix.** The spread comes first. A node stays only where that is as even.

**Test.** `mirrors_that_are_not_listed_are_spread_again_once_a_lost_site_is_replaced`, in [tests.rs](../../crates/server/node/src/plan/tests.rs). It failed before the fix.

**Cost.** A new site can take over an unlisted mirror, which then refills.
