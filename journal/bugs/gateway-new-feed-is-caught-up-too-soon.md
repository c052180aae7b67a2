# A new feed said `caught up` without an acknowledged payment

**Found by** an independent test of the core, by a model. An earlier record of calls had shown it once.

**How it showed.** With no fault, and any other feed open, 71 of 300 feeds that were opened just after an acknowledgement said `caught up` before they gave that payment. The entry followed, so none had a gap.

**Cause.** The mark went by the gateway's shared view of the log, which is [up to 50 ms old](gateway-feed-says-caught-up-before-the-end.md), and a feed's first heartbeat is due at once.

**A first fix, undone.** We had a majority say where the log ends, once for each feed. An independent test of that, by a model, found two regressions. Nearly full disks refuse such a barrier, so a new feed never got the mark, and its client gave up at a later restart. And each poll is a new feed, so one quiet poller added an object to the backup every second.

**Fix.** A feed's first batch never has the mark. The next heartbeat comes a second later, by when the view has been renewed many times.

**Test.** `a_new_feed_gives_what_was_acknowledged_before_it_says_that_it_has_caught_up`, in [feeds.rs](../../crates/cli/tests/api/feeds.rs).

**Cost.** A new feed says `caught up` a second later.

## A cut-off gateway said it for seconds

**How it showed.** A gateway that was cut off, or had lost every archive, said `caught up` for about a second more, or two under load, while another acknowledged payments.

**Cause.** The mark rested on silence: the archives had given nothing new, and no resolver had told of more, for less than a failover.

**Fix.** It now rests on answers. The gateway already pings every sequencer each 20 ms. If the leader and most voters answered pings sent after some moment in one term, no later leader had committed anything by then, so the leader's commit covers all that was acknowledged before it.
Once a resolver has finished that commit, the gateway knows the log's last transaction, and that counts for 250 ms and a round trip. A heartbeat asks for it. The feeds' own copy of the overview went.

**Not chosen.** A barrier for each heartbeat, even a shared one, adds an entry every second and is refused on full disks. A follower's copy of the commit is a heartbeat old, and may be older still, so a gateway that reaches the leader only through a relay gives no mark.
Waiting for a ping sent after the heartbeat began would be no more exact for the listener, since the mark still travels to it afterwards.

**Test.** [log_end.rs](../../crates/roles/gateway/tests/gateway/log_end.rs).
