# Requests that a gateway sized before it knew a rule escaped the bound on calls

**How it showed.** In the gateway's model, a broker got several full requests of slow calls into the log, just after the gateway started or just after a `set_rule`.

**Cause.** A request's calls were counted once, as it arrived, by the rules that the gateway knew then.

**Fix.** A gateway sends nothing but urgent requests until it knows the rules, and sizes all that waits anew whenever they change.

The resolvers tell of a rule up to 25 ms after it is in force, in which a broker who had seen the `set_rule` got 22,336 calls in. So the gateway that is given an asset's first `set_rule` now tells the others
before it proposes it. For as long as that call may last, they count the asset's movements towards the bound, though not in any price.

What a gateway has sent on before that message comes is still not counted, and only the window bounds it. A broker must strike at that very moment, or at a gateway that is cut off from the others.
To hold the `set_rule` until all have answered would delay an urgent request, and a gateway that is cut off would still escape. To count every movement of a bond or fund as a call would refuse honest requests of over 2,048, with or without a rule.

**Test.** `what_reaches_a_gateway_before_it_knows_the_rules_is_held_to_that_too`, `so_is_what_waits_at_a_gateway_while_its_asset_is_given_a_rule`
and `so_is_what_comes_before_the_resolvers_tell_of_an_assets_first_rule`, in [stalls.rs](../../crates/roles/gateway/tests/gateway/stalls.rs). A test beside them shows what remains.

**Cost.** A gateway that has just started sends its first request one read later. Gateways have one more message between them. A `set_rule` that fails holds its asset's movements to the bound for about 4 s.
