# `init` refused its own placement

**Found by** an independent test of the fixes to `init` and the store, by a model.

**How it showed.** A list that began with two posters in one site was refused for its clerks, though it named none.

**Cause.** Unlisted clerks and mirrors went to the first hosts in the list. [The new check](log-init-puts-two-mirrors-in-one-site.md) exposed that.

**Fix.** They stay where they are, and new ones go to the site with the fewest.

**Test.** `clerks_that_are_not_listed_are_spread_over_the_sites`, in [tests.rs](../../crates/server/node/src/plan/tests.rs). It failed before the fix.

**Cost.** None.
