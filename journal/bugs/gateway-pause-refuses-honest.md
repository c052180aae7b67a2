# After a short pause, a gateway refused honest calls on new connections

**How it showed.** A pause of 0.4 s got 2,400 calls of 200 brokers refused as `overloaded`, at a quarter of the peak.

**Cause.** Pools opened connections during the pause. Their first requests waited in one queue, which shed them as if one broker had sent them all. Only under TLS were they spared.

**Fix.** Nothing in the newcomers' queue is shed, and the exception for TLS is gone. While that queue is late, every other step is its newest. With clients that hang up after 250 ms and connect again, a queue in strict order recovered in none of four runs, and one that favoured the newest in two of four. [Some are shed again](gateway-empty-pools-wait-for-seconds.md) since, but not after a pause.

**Test.** `the_first_requests_of_new_connections_are_not_shed` in [overload.rs](../../crates/platform/http-server/tests/overload.rs).

**Cost.** None.
