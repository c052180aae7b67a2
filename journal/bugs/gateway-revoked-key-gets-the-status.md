# A revoked key still got the status

**Found by** an independent test of the gateway, by a model. It was what remained of [a wider leak](gateway-revoked-key-reads-bodies.md).

**How it showed.** A gateway that heard no resolver and no other gateway gave a revoked key the status, with the other nodes' live metrics.

**Cause.** It refused keys only once it had heard that they had changed.

**Fix.** A gateway that hears no resolver and misses any other gateway, which could have taken a revocation, answers every read with `unavailable`. The message names the silent nodes, for the operator. With only the resolvers down, the status is served as before.

Our first version checked this in the status's handler. The walk of every read then showed `/v1/snapshots` answering too, so the check moved to [where all reads pass](../one-check-for-every-read.md).

**Test.** `no_read_serves_a_revoked_key_at_a_gateway_that_hears_no_resolver_and_no_gateway`.

**Cost.** While all resolvers and a gateway are down, operators get the list of silent nodes and no more.

A gateway that is cut off together with a resolver still shows a revoked key the state from before the cut. It cannot tell that from a lost majority, in which reads are promised.
