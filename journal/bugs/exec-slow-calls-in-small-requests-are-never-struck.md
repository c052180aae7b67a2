# Slow calls that came one at a time were never restrained

**Found by** an independent test of the core, by a model. One broker held up the log for nearly all of 15 s, with one call of 0.1 s in each request.

**Cause.** Debts lapse when the log moves on, and only a strike suspended a rule. A request of one call is over by the time that it is judged, so there was never anything to strike.
For the same reason no rule was suspended before `activate 2`, or after a change of the roster, and each further broker could stall the venue anew.

**Fix.** Calls of over 20 ms fill [leaky buckets](../../crates/roles/resolver/src/strikes/slow_calls.rs), and a resolver restrains the rule or the broker by itself when one is full.
As one resolver's word is now enough, a moment counts for at most half of the limit, so two pauses of a machine restrain nobody.

| option | verdict, by reasoning |
|---|---|
| Keep the suspect until its next request can be struck. | Both resolvers must suspect it, but one often copies the other's blocks and runs no call. |
| Keep a broker's whole debt, whatever its calls take. | A steady user of a rule that is merely slow for its cost would be throttled, though gateways price it rightly. |

**Test.** `slow_calls_that_come_one_at_a_time_are_restrained_unless_they_are_rare` and `a_slow_rule_is_suspended_though_its_calls_stand`, in [the strikes' tests](../../crates/roles/resolver/src/strikes/tests.rs).
On processes the rule was suspended after four or five calls, also with calls that read nothing, and with each hidden in a group.

**Cost.** A single resolver on which honest calls take over 20 ms, which is twelve times the dearest's usual time, now suspends their rule.

**What remains.** Requests of twelve calls of 12 ms each are still taken for ever. Another broker's payments then waited 134 ms at the median, and at most 180 ms. [A later fix](exec-overruns-have-no-joint-bound.md) was undone.
