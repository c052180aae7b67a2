# Admission on any seed

[Two tests of admission](late-calls-in-an-overload.md#two-tests-that-pass-by-their-seed) passed only by their seed. We printed each gateway's window ten times a second on seeds that failed, and found three causes.

## A flood from the first moment

The flooder's gateway still hoped that the cluster was only cold, so it suspected no overload. After 140 ms it let the flood go round the window, which is meant for a log that has moved away.
That doubled the log's queue. The *other* gateway, with honest brokers alone, saw its queue grow and blamed 93 of them.

A request may now go round only once the time has come to which its broker's excess puts it back. That needs no new constant. In the first 1.5 s, honest brokers were refused with 7 seeds of 40 before, and with none after.

## An overload 120 ms from the log

We guessed that the throttled brokers' bound was too high. Lowering it in three ways left the same seed failing.

**Results bunch up,** as acknowledgements do in TCP. A silence of 100 ms between two bunches counted as a stall, and was left out of the rate. The two gateways then measured 0.117 s of work a second where the cluster did 0.085, and their windows grew with that. A stall must now outlast two round trips.

**One gateway slowly took the whole cluster.** A window is in proportion to the gateway's own rate, so nothing pulls the gateways' parts together. Throttled brokers had half of the window beside what the others held, up to four fifths in all.
So the gateway with a little more unthrottled traffic bore a longer queue, and gained for seconds, until it refused few and all were late. One bound on the total replaces those two.

| bound for throttled brokers, with the new rule for stalls | seeds that failed | how |
|---|---|---|
| a half, and four fifths in all | 4 of 24 | whole seconds late |
| a half in all | 3 of 24 | few late, but a second's throughput was up to 1% short |
| **five ninths in all** | 0 of 36 | |
| three fifths in all | 13 of 18 | up to a quarter late |

**That range is narrow.** We chose on 12 seeds, and then ran 24 more. Of the 200 ms, this test leaves 78 for queues, and bunching takes much of that. Pacing the bundles might end the bunching, and was not tried.
Seeds that failed are now in the tests.
