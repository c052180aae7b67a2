# A dry run passed a request that was too large

**Found by** an independent test of the core's execution, by a model.

**How it showed.** A dry run of over 32,000 steps gave results, and the real request got `too_large`.

**Cause.** The gateway checks a request's size as it admits it, and a dry run is a read. So it also missed the limits on calls to rules, moved accounts, dates and legs.

**Fix.** Both go through [one check](../../crates/roles/gateway/src/admission/request_limits.rs). The limits that depend on load, such as a throttled broker's, apply only to real requests.

**Tests.** `every_gateway_refuses_level_2_until_it_is_activated_and_takes_it_typed_straight_afterwards` in [level_2.rs](../../crates/cli/tests/api/level_2.rs),
and `a_dry_run_gives_what_the_submission_then_does_and_changes_nothing` in [rules.rs](../../crates/cli/tests/api/rules.rs).

**Cost.** The gateway's thread decodes each dry run, as it does each request.
