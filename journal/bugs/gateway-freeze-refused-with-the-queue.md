# The venue's freeze was refused as `overloaded`

**How it showed.** On a busy machine the black box had one freeze of 468 refused, with "more is offered than the cluster can take".

**Cause.** A freeze goes to the front of the venue's queue. If the venue's ordinary requests were refused in that same turn, the whole queue went with them.

**Fix.** Urgent requests at the front of a queue stay when the rest is refused.

**Test.** `a_freeze_is_taken_though_it_comes_in_the_turn_in_which_the_venues_queue_is_refused`, in [`shares.rs`](../../crates/roles/gateway/tests/gateway/shares.rs).

**Cost.** None.
