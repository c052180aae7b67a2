# An older resolver diverged at a request that both activated level 3 and used it

**Found by** an independent test of the fixes to `open-day`, by a model.

**How it showed.** A resolver of 2b2a973a was down while one request set level 3 and declared with `per`. It came back healthy, with other books.

**Cause.** It could not decode the request, so it left it out and never met the level. Such requests were refused only in venues with the formats of 0.4.

**Fix.** Any level above 2 must be in force before the request that uses it. Gateways and the log's readers share that rule.

**Test.** `one_request_cannot_both_activate_level_3_and_use_it` in [open_day.rs](../../crates/cli/tests/api/open_day.rs).

**Cost.** The activation needs a request of its own, as `open-day` already sent.
