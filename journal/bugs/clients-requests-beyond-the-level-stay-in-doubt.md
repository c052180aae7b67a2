# A request beyond the feature level stayed in doubt, or landed after its refusal

**Found by** an independent test of the clients, by a model.

**How it showed.** A resent or proxied id never got `expired`. A Python stream that was opened with `next` jammed for good. Behind a proxy a stream called such a request refused, and a held copy landed at the activation.

**Cause.** The refusal was true only until an activation, and nothing could make it last. [Two fixes in the client](clients-python-replayed-escapes-refused.md) only chose which of those wrongs to have.

**Fix.** Each copy on a Python stream names a level that a gateway has said to be in force, and no gateway lets it use a higher one. So while the level is lacking, no copy exists that could ever be applied, not even a crashed sender's, and the refusal is `final`.
That deleted the client's own judgement of `malformed`.

An id is closed only by the log, which turns the request away before it looks at the id. Once the id is too old by the venue's time and the sequencers' clocks, with 5 s to spare, the gateway sends a stand-in under it, which gets the ordinary `expired`.

**Test.** `the_id_of_a_request_beyond_the_feature_level_expires_and_no_activation_lets_it_in`, `test_a_reopened_stream_goes_on_after_a_request_beyond_the_feature_level` and `test_no_copy_of_a_request_that_a_stream_refused_for_its_level_lands_at_the_activation`.

**Cost.** A stream's first request of each level takes one more round trip. If the venue's time is set back just as a stand-in is under way, the log gains a `sweep` that can move nothing.

**What we weighed, and what is left.** To judge the id before the level in the log would need no stand-in. But resolvers of two releases must agree, so that change would itself wait for an activation. An empty request would do as a stand-in, but the log takes none.
A gateway of 0.5.0 ignores the header, and a client of 0.5.0 sends none, so their held copies can still land.

The stand-in [was deleted](gateway-stand-in-sweep-reaches-the-log.md), so the part about ids is open again.
