# A ruling that crossed an objection let another slow step run

**Found by** a model, in the logs of the attack `sleeper` on busy cores. Both resolvers had objected, yet the strike came a second later, and honest requests were missed. The logs do not prove that this was the cause.

**Cause.** Any ruling ends a resolver's promise, such as the routine `Stand`. It promised again only at the end of that turn, after one more step of slow calls, in which it heard nothing.

**Fix.** It also does so before it executes.

**Test.** `a_ruling_that_crosses_an_objection_lets_no_more_slow_calls_run`, in [the strikes' tests](../../crates/roles/resolver/src/strikes/tests.rs).

**Cost.** None that we know of.
