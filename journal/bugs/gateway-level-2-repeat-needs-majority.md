# The repeat of a level 2 request needed a majority

**Found by** an independent test of the gateway, by a model.

**How it showed.** With the majority lost, a gateway replayed a transfer but said `unavailable` to a `reserve`, though its status said level 2.

**Cause.** It learnt the level only from a read of the latest state, at its first such request.

**Fix.** The level never falls, so a resolver's progress is proof enough that it is reached.

**Test.** `a_request_of_level_2_is_replayed_without_a_majority_by_a_gateway_that_has_seen_none`.

**Cost.** None.
