# Requests that a gateway sized before it knew a rule escaped the bound on calls

**How it showed.** In the gateway's model, a broker got several full requests of slow calls into the log, just after the gateway started or just after a `set_rule`.

**Cause.** A request's calls were counted once, as it arrived, by the rules that the gateway knew then.

**Fix.** A gateway sends nothing but urgent requests until it knows the rules, and sizes all that waits anew whenever they change.

The resolvers tell of a rule up to 25 ms after it is in force, in which a broker who had seen the `set_rule` got 22,336 calls in. So the gateway that is given a `set_rule` now tells the others
before it proposes it. They count the asset's movements towards the bound, though not in any price, and at their worst if the new rule is unvetted.

At first they did so only for 4.4 s, and only if the sender knew of no rule for the asset. That left five ways round, each of which let 16,000 to 24,000 calls in, or 2,048 where 2 are allowed: a stall that kept the `set_rule` in the log for longer,
a gateway whose read of the rules was slow, one that started meanwhile, a sender that had not heard that the asset had lost its rule, and an unvetted rule. Now every `set_rule` is announced, with its rule.
A gateway goes on counting until the log as it stood after those 4.4 s is executed, and it has read the rules since. One that starts reads them only once the log that it found is executed.
A later `set_rule` for the asset once took the place of an earlier one, though it may fail or reach the log first. Now the riskiest counts until its own time is up, and in the bound of a broker that has held up the log, so does the costliest, even if it is vetted.

What a gateway has sent on before that message comes is still not counted, and only the window bounds it. A broker must strike at that very moment, or at a gateway that is cut off from the others.
To hold the `set_rule` until all have answered would delay an urgent request, and a gateway that is cut off would still escape. A bundle that is on its way can be neither changed nor taken back, as some leader may have it already.
So only the log could close the gap, by refusing what was sized before a `set_rule`, and that would change what a log means. To count every movement of a bond or fund as a call would refuse honest requests of over 2,048, with or without a rule.

**Test.** `what_reaches_a_gateway_before_it_knows_the_rules_is_held_to_that_too`, `so_is_what_waits_at_a_gateway_while_its_asset_is_given_a_rule`
and `so_is_what_comes_before_the_resolvers_tell_of_an_assets_first_rule`, in [stalls.rs](../../crates/roles/gateway/tests/gateway/stalls.rs). The seven that follow the last of those have the ways round, the next has the cost, and the one after it shows what remains.

**Cost.** A gateway that has just started sends its first request one read later. Gateways have one more message between them. A `set_rule` that fails holds its asset's movements to the bounds for about 4 s, or until the end of a stall. If it names an unvetted rule, that is 2 calls at the default `cost_max`, even if it is put right at once.
A thief with a gateway's file can do the same to any asset.
