# One broker stopped the venue with a rule that is usually quick, and the venue could not step in

**How it showed.** A broker made some quick calls, and then sent four requests of 2,000 slow ones. All 8,000 got into the log. While they ran, the venue's `set_rule`, freezes and revocations were refused as `unavailable`.

**Cause.** A request was priced only by what its broker's calls had lately taken. And a gateway whose resolvers are behind sends nothing, whatever it is. Revoking a key also began with a read, which waits for execution.

**Fix.** What is sequenced must be executed, so the stall is bounded and not prevented. A broker may have 2,048 calls in flight at a gateway, which is one full request, and the rest wait.
The venue's urgent requests and changes to the keys need only the log. A revocation looks first among the keys that the gateway knows, and a gateway that starts during a stall learns the keys without waiting for execution.

The bound is the same at any distance from the log. The test `a_step_from_idle_to_four_fifths_of_the_capacity_is_served_whatever_the_rules_take` had one broker make 266,666 calls a second at one gateway, 10 ms from the log.
By Little's law it then has at least 2,666 in flight, each of which may take 120 ms, so no gateway meets both. That case is kept, and expected to fail. The same calls are served from 2 ms away, or if two brokers make them at both gateways.

The stall that remains was measured on four shared cores. One request of 2,048 calls, each as slow as the default `cost_max` allows, stopped the venue for 354 s. The three that were sent with it were refused.
With a `cost_max` of 1,000,000, the same took 19 s.

**Test.** `a_broker_gets_only_one_full_request_into_the_log_until_it_is_executed` and `the_venues_urgent_requests_come_next_at_any_moment_of_a_stall`, in [stalls.rs](../../crates/roles/gateway/tests/gateway/stalls.rs),
and `a_key_is_revoked_while_execution_stands_still`, in [faults.rs](../../crates/cli/tests/api/faults.rs).

**Cost.** One broker can make at most 2,048 calls to rules in each round trip at a gateway. In the model it is served up to about 120,000 a second at 10 ms, 70,000 at 20 and 40,000 at 40.
Above that an honest broker is late and then refused, which it was not before. With no resolver, an urgent request now gets `outcome_unknown` after 4 s, where it got `unavailable` at once.
