# Sequencers that hung or were down in a recovery traded on without their store

**How it showed.** A venue had lost its store, and its sequencers were paused while `recover --take-over` ran. When they woke, they acknowledged 788 payments in 5 s, under numbers that the new venue gives out too.
Sequencers that were killed before or after the recovery, and then started again, did the same.

**Cause.** [The order to stop](store-old-venue-trades-on.md) needed a handshake, which a process that hangs never finishes. And it went only to the sequencers, though those start without the store if half of the archives have once read it.

**Fix.** `recover` looks for the archives too, and stops them likewise. Before it asks a node to stop, it sends the proven order as the first bytes of a plain connection, which the kernel keeps for a process that hangs.
The node looks at the first bytes of each connection that it accepts. A role that finds it has stood still for a second takes no step until no connection waits at its port. So it reads the order before any request that came during the pause.
At first it went on unread after 3 s. With 1,024 open files and 1,500 silent strangers ahead of the order, the old venue then acknowledged 1,119 payments. Now [a thread](store-crowd-delays-the-order-to-stop.md) takes the remaining connections, looks at each, and hangs up. It [does so at a node that does not hang](store-crowd-delays-the-order-to-stop.md) too.

**What cannot be mended.** Take a majority of the sequencers whose machines take no connection from `recover`, being cut off or suspended, and which later hear neither the store nor a node that was told. All that they receive
is just what they would in an outage of the store with no recovery, in which they must go on. The same holds if they restart beside half of the archives that were out of reach too. A port at which the kernel already holds
all the connections that it may, 4,096 on Linux, is out of reach in that sense.

**Test.** `sequencers_that_hang_without_their_store_while_it_is_taken_over_stop_when_they_wake`, which also has a pause heal in spite of a forged order, and
`sequencers_that_are_down_in_a_take_over_do_not_start_again_on_the_word_of_the_old_archives`, in [the tests of generations](../../crates/cli/tests/operations/recovery/generations.rs). Also
`a_letter_is_read_even_if_the_port_is_too_full_to_take_connections` in `letterbox.rs`.

**Cost.** Archives have `POST /generation` too. After a standstill, a sequencer or an archive waits until it has accepted the connections that came meanwhile: with 3,000 of them at each sequencer, trading went on 0.3 s after the pause.
Strangers who keep the port full can stretch that to about 3 s, after which all who still wait there are turned away. The order crosses the network without TLS.

In 0.5, [a lease](../one-successor.md) has replaced the order to stop.
