# After a `set_rule` that failed, large requests got `too_large`

**Found by** an independent test of [an earlier fix](gateway-first-rules-calls-are-not-counted.md), by a model. For 5 s, requests of over 2,048 plain transfers of that asset were refused.

**Cause.** Since 1648da7f, gateways announced each `set_rule` after the switch of formats too. Nothing withdraws an announcement, so they counted the transfers as calls until it lapsed.

**Fix.** We undid 1648da7f. A withdrawal would mend both bugs. But it needs a new message, which must not cancel an equal `set_rule` that is still on its way, and we did not build it.

**Test.** `after_the_switch_of_formats_a_set_rule_that_comes_to_nothing_limits_nobody`, in [stalls.rs](../../crates/roles/gateway/tests/gateway/stalls.rs).

**Cost.** Calls to a first rule are [again unbounded](../../docs/known-issues.md#calls-to-an-assets-first-rule-are-not-bounded) until the resolvers report it, which matters only if a strike fails too.

**What remains.** Before the switch nothing can be struck, so gateways announce as they always have, and a failed `set_rule` still limits its asset for 5 s.
