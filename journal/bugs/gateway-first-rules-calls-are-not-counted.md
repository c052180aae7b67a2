# After the switch of formats, calls to an asset's first rule were not counted

**Found by** running the gateway's tests in the formats of 0.5, by a model. Four of them got over 22,000 calls into the log, against a bound of 2,048.

**Cause.** Gateways stopped announcing a `set_rule` to one another at the switch, and relied on strikes. But the bound is there for when a strike fails. The tests were first taken for tests of 0.4, and pinned to its formats.

**Still open.** In 1648da7f they always announced it. That [refused honest requests](gateway-failed-set-rule-refuses-large-requests.md), and was undone.

**Test.** `known_issue_calls_to_a_first_rule_are_bounded_after_the_switch_of_formats`, in [stalls.rs](../../crates/roles/gateway/tests/gateway/stalls.rs), is expected to fail.

**What the attempt missed.** A gateway that [has not heard the announcement](../../docs/known-issues.md#calls-to-an-assets-first-rule-are-not-bounded) cannot count the calls. To wait for its acknowledgement would let a dead gateway delay every `set_rule`.
