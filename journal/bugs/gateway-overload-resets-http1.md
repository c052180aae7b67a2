# Under overload, calls over HTTP/1.1 were reset and got no answer

**How it showed.** 200 brokers with ordinary pools offered 20,000 calls a second to a gateway on one core. Up to 57,000 of 122,000 ended in a reset.

**Cause.** A late call makes its pool open a connection. All new connections together had one broker's share of the time, so they were later still, and pools opened more. At its limits the port then closed thousands, with their requests unread or under way.

**Fix.** New connections weigh a sixteenth of all other shares together, and at least as much as one. At most 1,024 are accepted and not yet begun, and the rest wait in the kernel, as they do while the strangers' table is full of connections that are under 2 s old. A connection that waits to be read is not idle. A crowded port ends a broker's connection with its next answer, and a full one refuses the first call of a new connection as `overloaded`. [Security](../../docs/reference/gateway-budgets.md#connections) has the numbers.

At first they weighed half, which was worse than before near a gateway's capacity. They made the calls of open connections late, so pools opened more, and a step from empty pools to 13,000 to 15,000 calls a second on one core brought waits of 5 to 9 s. With a twelfth or less, the same steps were served whole but for a few refusals, and the longest wait was 0.6 to 4.4 s.

After that, up to 251 of 123,500 calls still broke. They did so in the seconds after the port had closed idle connections beyond its budget of 4,096, which was the only cause that it logged. The pools had just come back to them. So no connection is closed for being idle any more, unless the port is crowded. And a connection of HTTP/1.1 that is closed between two calls, for whatever cause, first gets [a refusal in advance](../../crates/platform/http-server/src/farewell.rs). That also covers one address that opens more silent connections than strangers may have.

**Test.** `every_call_is_answered_however_far_pools_grow_past_the_budgets`, `a_call_that_crosses_the_close_of_its_connection_is_refused` and `a_connection_that_is_closed_refuses_the_next_call_but_never_one_that_was_taken` in [overload.rs](../../crates/platform/http-server/tests/port/crowds.rs), `newcomers_neither_starve_among_many_brokers_nor_take_much_of_their_time` among the queue's tests, and `a_connection_that_waits_to_be_read_is_not_idle` and `a_pool_that_rests_loses_no_connection_while_the_port_has_room` among [the connections'](../../crates/platform/http-server/src/connections/tests.rs).

**Cost.** A flood of handshakes can now take about 6% of a busy port's time. Pools that outgrow the port pay for a connection with each further call, so a saturated gateway refuses about a third fewer calls a second, and [the others wait to connect](promises-overload-gives-no-answer.md). Up to 21,504 idle connections stay open, where 8,192 did. A client may log the refusal that it did not ask for. One that writes its request in several pieces may still see the closed connection before it reads the refusal.
