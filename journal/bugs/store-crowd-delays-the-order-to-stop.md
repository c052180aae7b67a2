# A crowd at the port kept the order to stop from a venue that did not hang

**How it showed.** The nodes had 1,024 open files and no store, and 2,500 silent strangers waited at each sequencer's and archive's HTTP port. `recover --take-over` said that it had left its order. The old venue then acknowledged 2,974 payments in 17 s.

**Cause.** A port that is full of newcomers takes in others slowly, and the order waited its turn. Only a role that had [stood still](store-hung-sequencers-trade-on.md) looked through the whole queue.

**Fix.** A thread does that for any port at which callers have waited for 1.5 s without a break, which is half as long as `recover` waits. It looks at each connection, and hangs up.
Two smaller roads are closed with it. A node could accept the connection a moment before the order's bytes came, so the end of TCP's handshake now goes with them, where the kernel allows that. And without TLS, `recover` took a node that hung up on it for another program.

**Test.** `a_letter_behind_a_crowd_is_read_even_if_the_role_never_stands_still` in `letterbox.rs`, `a_connection_cannot_be_accepted_ahead_of_its_first_bytes` in [`probe.rs`](../../crates/server/node/src/probe.rs),
and `a_node_that_hangs_up_on_its_callers_may_be_running` in [`living.rs`](../../crates/server/node/src/recovery/living.rs).

**Cost.** While strangers keep a queue at such a port, whoever is in it every 1.5 s is hung up on, a monitor too.

In 0.5, [a lease](../one-successor.md) has replaced the order to stop.
