# A broker whose stall outlasted the gateway's patience was never restrained or named

**How it showed.** A request stopped the venue for over ten seconds. No log named its broker, who did the same again as soon as the venue was back.

**Cause.** A gateway learnt what a request took only from its result, and gives a request up after 4.4 s. Nor did other gateways ever learn of it, or any of a stall that was made of many small requests.
And a restrained broker's requests were still priced by its latest calls, which it can make as quick as it likes.

**Fix.** [The resolvers find such brokers](../../crates/roles/resolver/src/holdups.rs), while the stall lasts, and name them in every report of progress until the penalty is over. Every gateway logs and restrains them, and counts their calls at their worst meanwhile.
A resolver counts nothing while it catches up, or for an entry that another node has finished, so that its own slowness is blamed on nobody.

**Test.** `a_broker_is_named_while_it_holds_up_the_log_and_for_a_hundred_times_as_long`, in [the resolver's tests](../../crates/roles/resolver/src/turn/tests.rs),
and `a_broker_that_the_resolvers_name_is_restrained_at_every_gateway_however_quick_its_calls_seem`, in [stalls.rs](../../crates/roles/gateway/tests/gateway/stalls.rs).

**Cost.** The wire format changes: `Progress` has `holdups`. An honest broker whose one request really takes over 1.2 s is now restrained at every gateway, and to two calls at a time at the default `cost_max`.
