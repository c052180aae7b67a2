# Under overload, calls over HTTP/1.1 were reset and got no answer

**How it showed.** 200 brokers with ordinary pools offered 20,000 calls a second to a gateway on one core. Up to 57,000 of 122,000 ended in a reset.

**Cause.** A late call makes its pool open a connection. All new connections together had one broker's share of the time, so they were later still, and pools opened more. At its limits the port then closed thousands, with their requests unread or under way.

**Fix.** New connections weigh half as much as all other shares together. At most 1,024 are accepted and not yet begun, and the rest wait in the kernel, as they do while the strangers' table is full of connections that are under 2 s old. A connection that waits to be read is not idle. A crowded port ends a broker's connection with its next answer, and a full one refuses the first call of a new connection as `overloaded`. [Security](../../docs/security.md#strangers) has the numbers.

**Test.** `every_call_is_answered_however_far_pools_grow_past_the_budgets` in [overload.rs](../../crates/platform/http-server/tests/overload.rs), `newcomers_have_a_third_of_the_time_beside_any_number_of_brokers` among [the queue's tests](../../crates/platform/http-server/src/fair_queue/tests.rs), and `a_connection_that_waits_to_be_read_is_not_idle` among [the connections'](../../crates/platform/http-server/src/connections/tests.rs).

**Cost.** A flood of handshakes can now take a third of a busy port's time. Pools that outgrow the port pay for a connection with each further call, so a saturated gateway refuses about a third fewer calls a second. The others wait to connect, for seconds, and some are never sent. Near its capacity, a step from empty pools whose clients hang up after 250 ms gives waits of seconds more often than it did, where it used to give refusals or resets.
