# Requests that a gateway sized before it knew a rule escaped the bound on calls

**How it showed.** In the gateway's model, a broker got several full requests of slow calls into the log, just after the gateway started or just after a `set_rule`.

**Cause.** A request's calls were counted once, as it arrived, by the rules that the gateway knew then.

**Fix.** A gateway sends nothing but urgent requests until it knows the rules, and sizes all that waits anew whenever they change.

What it has sent on before it hears of an asset's first rule is still not counted, and only the window bounds it. To count every movement of a bond or fund as a call would close that, but only if requests of over 2,048 such movements were
refused, with or without a rule. The other way, not tried, is to hold each first `set_rule` until every gateway has been told and has answered, which a gateway that is cut off from the others would escape.

**Test.** `what_reaches_a_gateway_before_it_knows_the_rules_is_held_to_that_too` and `so_is_what_waits_at_a_gateway_while_its_asset_is_given_a_rule`, in [stalls.rs](../../crates/roles/gateway/tests/gateway/stalls.rs). A test beside them shows what remains.

**Cost.** A gateway that has just started sends its first request one read later.
