# The gateway met its limits under overload only with the tests' own seed

**How it showed.** With five other seeds, five tests in overload.rs failed. Honest brokers were refused beside a flood, or waited 3.3 s, and at ten times the capacity a second had only 0.6 of it in time.

**Cause.** There were three. New brokers got a whole window of calls in at a guessed price, however late the first were. The large requests of new brokers went in one after another, though the first had shown the guess to be wrong.
And when the whole market was overloaded, about as many brokers were spared as just fill the cluster, and they kept it a quarter of a second behind.

**Fix.** A broker whose calls were never measured gets no more than 16 in while the first are late. For 1.3 s after a guess has held up the log, no other goes in that is too large for the window. If most brokers are to blame, fewer are spared.

Three tests still fail with some seeds. With 1 of 16, slow groups get honest brokers refused at a gateway that has seen no calm, and so knows neither their usual traffic nor the capacity. With 2 of 8, over 1% wait between 100 and 200 ms as a flood begins.
With 1 of 16, much of an overload is late when the log is 120 ms away, and to give restrained brokers less room did not help.

**Test.** `their_first_groups_stall_the_others_for_little_over_a_second`, `a_broker_that_sends_a_little_more_than_usual_is_not_blamed_with_those_who_send_far_more` and the first test, with more seeds, in [overload.rs](../../crates/roles/gateway/tests/gateway/overload.rs). Three there show what remains.

**Cost.** A new broker's first calls may wait for one more round trip. When the whole market is overloaded, more of its brokers are restrained.
