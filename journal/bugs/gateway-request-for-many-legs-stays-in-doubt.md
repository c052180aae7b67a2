# A request for over a million legs was applied, and stayed in doubt

**Found by** an independent test of the clients, by a model. Every copy of 1,200 `issue`s with `legs` got `outcome_unknown`.

**Cause.** The legs never fitted in the broker's memory, and the gateway found that out only after the request was applied.

**Fix.** Admission counts the legs that a request may have, and refuses it beyond 800,000 as `too_large`, with `fits`. We put the check there and not in the API, because a refusal there is first compared with what its id has applied.

A request that was applied without `legs`, and is repeated with them, still cannot get them. Its error says where it was sequenced, and now also to leave `legs` out.

**Test.** `a_request_for_more_legs_than_an_answer_can_hold_is_refused_before_it_is_applied`, in [admission.rs](../../crates/roles/gateway/tests/gateway/admission.rs).

**Cost.** A request for 800,000 to a million legs must now be split. It used to pass while its broker had little else open.
