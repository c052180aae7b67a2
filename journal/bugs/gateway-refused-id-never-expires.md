# An id never expired while the gateway itself refused its request

**Found by** two independent tests, by a model: one of the clients, and one of a record of requests under faults.

**How it showed.** A request in doubt whose resends were `too_large`, met a suspended rule or were beyond the feature level got neither results nor `expired`, for as long as that lasted.

**Cause.** Only an entry of the log closes an id, and none of those copies reached the log.

**Fix.** Where a gateway refuses an unused id that looks too old, it sends the log that id with no transactions. The registry closes it if it is too old by that bundle's stamp, and never takes it. From there the request goes the way of any old id. The API's refusals for a level now pass through the gateway too.

| option | why not |
|---|---|
| Let a lookup judge the id by the clock. | The venue's time can be set back, and a late copy would then be applied after `expired`. |
| Send a harmless transaction under the id. | [Tried before](gateway-stand-in-sweep-reaches-the-log.md): after a step of the clocks it was sequenced. |
| Send the request itself past admission. | After such a step it would pass its limits, and the log refuses a level before it looks at the id. |
| A new kind of request. | It changes the stored format, while recovery already judges the id of any submission that was not sequenced. |
| **A submission without transactions** | Chosen. It was once ruled out because resolvers of two releases had to agree, and a node now runs only beside its own. |

**Tests.** `an_old_id_expires_though_the_gateway_itself_refuses_its_request`, `a_lasting_refusal_does_not_keep_an_id_from_expiring_and_a_clock_that_is_set_back_lets_nothing_in`, and one of the registry.
`an_old_id_beyond_the_feature_level_expires_adds_nothing_and_no_activation_lets_it_in` replaces a test that expected the doubt.

**Cost.** A round of the log for such a resend. Resolvers must all have this change, so the wire's version rises.

**What remains.** Numbers do not expire. A Rust stream in doubt about a request beyond the level stays so until the activation, as a session cannot name a level in the way that Python's streams do.
