# Two requests for many legs in one call were applied, and stayed in doubt

**Found by** an independent test of [an earlier fix](gateway-request-for-many-legs-stays-in-doubt.md), by a model. Every copy of a `/v1/submissions` with twice 700,000 legs got `outcome_unknown` for both requests.

**Cause.** That fix bounded each request, but all of a broker's requests share its memory. Room for legs was still sought only after they were applied.

**Fix.** A request [reserves room](../../crates/server/api-server/src/handlers/legs.rs) for the most legs that it can have before it goes out, or gets `overloaded`. HTTP, `SubmitEach`, sessions and concurrent single calls all pass through that code. A bound for each call would have missed the last two.

**Test.** `a_request_whose_legs_find_no_room_beside_anothers_is_refused_before_it_is_applied`, in [submit_each.rs](../../crates/cli/tests/api/submit_each.rs).

**Cost.** A transfer with `legs` holds 1,280 bytes of its broker's 256 MiB from the start. It used to hold 256 while it waited, and 512 once answered.

**What remains.** A request for over a million legs that was applied without `legs` still gets `outcome_unknown` if it is repeated with them.
