# The gateway met its limits under overload only with the tests' own seed

**How it showed.** With five other seeds, five tests in overload.rs failed. Honest brokers were refused beside a flood, or waited 3.3 s, and at ten times the capacity a second had only 0.6 of it in time.

**Cause.** There were three. New brokers got a whole window of calls in at a guessed price, however late the first were. The large requests of new brokers went in one after another, though the first had shown the guess to be wrong.
And when the whole market was overloaded, about as many brokers were spared as just fill the cluster, and they kept it a quarter of a second behind.

**Fix.** A broker whose calls were never measured gets no more than 16 in while the first are late. For 1.3 s after a guess has held up the log, no other goes in that is too large for the window. If most brokers are to blame, fewer are spared.

Two more causes were left. A gateway that had no result of any call priced all calls at nothing, saw little get done, and blamed those who sent payments. It now blames nobody until its first calls have ended.
And while a flood was still taken for a slow spell, everybody waited behind it in the order of arrival. The others now go before a broker whose excess is three quarters of all that is offered, unless there has been a stall.
With slow groups 1 of 64 seeds had failed, and with that flood 3 of 32. Now none does.

One test still fails with about 1 seed of 20: much of an overload is late when the log is 120 ms away. To give restrained brokers less room did not help, and nor did a longer silence before a stall is assumed.
A trace shows why it fails. A gateway's results come to arrive in bursts, and the silences between them pass for stalls, which count as no time. It then takes its rate for twice what it is, and doubles its window.
But that error is also what gives a gateway back the ground that it has lost to another. We tried three ways to size the restrained brokers' room by the rate over a whole round trip. With the best, 4 of 200 seeds failed, and those failed worse:
nothing was in time from then on, it seems because one gateway took the whole cluster and so saw no overload. A fix needs the gateways to share the cluster by some rule, and they have none.

**Test.** `their_first_groups_stall_the_others_for_little_over_a_second`, `a_broker_that_sends_a_little_more_than_usual_is_not_blamed_with_those_who_send_far_more` and the first test, with more seeds, in [overload.rs](../../crates/roles/gateway/tests/gateway/overload.rs). Also `nobody_else_is_blamed_while_their_first_groups_run` and `nor_does_a_flood_that_is_not_yet_known_for_one`. One there shows what remains.

**Cost.** A new broker's first calls may wait for one more round trip. In the model, a market that opens into a pause of 100 ms then has about a dozen of 6,000 transactions late, and one that opens 80 ms from the log some dozens more than it had.
A flood that meets a gateway's very first calls is refused only once they have ended. When the whole market is overloaded, more of its brokers are restrained.
