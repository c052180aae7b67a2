# Under overload, calls over HTTP/1.1 were reset and got no answer

**How it showed.** 200 brokers with ordinary pools offered 20,000 calls a second to a gateway on one core. Up to 57,000 of 122,000 ended in a reset.

**Cause.** A late call makes its pool open a connection. All new connections together had one broker's share of the time, so they were later still, and pools opened more. At its limits the port then closed thousands, with their requests unread or under way.

**Fix.** New connections weigh a sixteenth of all other shares together, and at least as much as one. At most 1,024 are accepted and not yet begun, and the rest wait in the kernel, as they do while the strangers' table is full of connections that are under 2 s old. A connection that waits to be read is not idle. A crowded port ends a broker's connection with its next answer, and a full one refuses the first call of a new connection as `overloaded`. [Security](../../docs/security.md#strangers) has the numbers.

At first they weighed half, which was worse than before near a gateway's capacity. They made the calls of open connections late, so pools opened more, and a step from empty pools to 13,000 to 15,000 calls a second on one core brought waits of 5 to 9 s. With a twelfth or less, the same steps were served whole but for a few refusals, and the longest wait was 0.6 to 4.4 s.

**What remains.** In a later run, 251 of 123,500 calls still broke. The only connections that the gateway logged closing were idle ones beyond its budget, to which the pools must just have come back. `known_issue_a_pool_that_rests_…` among the connections' tests shows such a close.

**Test.** `every_call_is_answered_however_far_pools_grow_past_the_budgets` in [overload.rs](../../crates/platform/http-server/tests/overload.rs), `newcomers_neither_starve_among_many_brokers_nor_take_much_of_their_time` among [the queue's tests](../../crates/platform/http-server/src/fair_queue/tests.rs), and `a_connection_that_waits_to_be_read_is_not_idle` among [the connections'](../../crates/platform/http-server/src/connections/tests.rs).

**Cost.** A flood of handshakes can now take about 6% of a busy port's time. Pools that outgrow the port pay for a connection with each further call, so a saturated gateway refuses about a third fewer calls a second. The others wait to connect, for seconds, and some are never sent. The two `known_issue_` tests in overload.rs show that calls go unanswered once more come than a port can refuse. Near its capacity, a step from empty pools can still bring waits of seconds, where it used to bring refusals or resets.
