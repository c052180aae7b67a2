# After a short pause, a gateway refused honest calls on new connections

**How it showed.** A pause of 0.4 s got 2,400 calls of 200 brokers refused as `overloaded`, at a quarter of the peak.

**Cause.** Pools opened connections during the pause. Their first requests waited in one queue, which shed them as if one broker had sent them all. Only under TLS were they spared.

**Fix.** Nothing in the newcomers' queue is shed, and the exception for TLS is gone. While that queue is late, every other step is its newest. With clients that hang up after 250 ms and connect again, a queue in strict order recovered in none of four runs, and one that favoured the newest in two of four. [Some are shed again](gateway-empty-pools-wait-for-seconds.md) since, but not after a pause.

**What remains.** The calls that pile up on a broker's open connections are still shed while the port catches up, as `unavailable`: 1,391 of 420,000 in one run of three, with pauses of 0.3 to 0.5 s. `known_issue_the_calls_that_pile_up_in_a_short_pause_are_all_served` among the queue's tests shows it. We tried serving those too. In the one run with clients that hang up, that doubled the longest wait, to 4.2 s, and 2,630 calls were never sent, so we left it.
We also tried lengthening the calls' deadline by as long as the pause lasted. In a model of uneven brokers over HTTP/2 none was then shed at 70% of the capacity, where 2,400 had been. On processes, at a load that was itself too much for that machine, as many were refused as before, and later. So we left that too.

Close to its capacity, a port may not catch up at all, as calls keep opening connections while answers are late. `known_issue_a_port_that_kept_up_does_so_again_5_s_after_a_short_pause` shows that in the model of pools.
At 20,000 calls a second, of the 22,000 that it can serve, a pause of 0.2 or 0.4 s got 40,000 calls refused in the next 27 s. At 18,500 it caught up. The model has no resends, and needs none for this.

**Test.** `the_first_requests_of_new_connections_are_not_shed` in [overload.rs](../../crates/platform/http-server/tests/port/crowds.rs).

**Cost.** None.
