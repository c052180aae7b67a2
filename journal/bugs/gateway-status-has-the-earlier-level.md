# The status had the earlier feature level

**Found by** a model, while it [fixed `open-day`](books-open-day-misses-a-fresh-activation.md). It was a known issue.

**How it showed.** For about 50 ms after an activation was acknowledged, the status had the level before it.

**Cause.** The level came from a resolver's periodic report, and `executed` from a barrier.

**Fix.** After the barrier, the gateway asks a resolver that has come so far whether the next level is in force, by the dry run that submissions use. We thought of skipping that when the report's `executed` has reached the barrier. But any answer raises that number, so it says nothing of the report's age.

**Test.** `the_status_has_a_feature_level_as_soon_as_its_activation_is_acknowledged`.

**Cost.** Below the highest level, a status takes one more read of a resolver.
