# A few brokers' traps, or one's mildly slow calls, held up the log without end

**Found by** independent tests of two earlier fixes, by a model. Beside three brokers whose transfers made a quick rule trap, or one with requests of twelve calls of 12 ms, others' payments waited 0.14 s at the median.

**Cause.** Only calls of over 20 ms counted across requests. And [each broker's traps](exec-a-rules-traps-throttle-an-honest-broker.md) could take half of the time, so their sum had no bound.

**Still open.** The attempt below [throttled honest brokers](exec-a-late-log-throttles-honest-brokers.md), and was undone.

**Attempt.** In 71cbb375, one budget for the venue replaces the buckets for traps. It counts any call that takes longer than its cost explains, but only while the log is late. When it is spent, its largest users are throttled.

| option | verdict, by reasoning |
|---|---|
| Lower the 20 ms to 5. | The dearest honest call takes that long on a slow machine. |
| Bound each broker's share of all calls' time. | One large honest broker may need most of it, as may one `submit`. |
| Count overruns also while the log is prompt. | A few honest brokers' traps would add up, though nobody waited. |

**Test.** The two expected failures at the end of [the strikes' tests](../../crates/roles/resolver/src/strikes/tests.rs), and the scripts of [the known issues](../../docs/known-issues.md#mildly-slow-calls-hold-up-the-log-without-end).

**Cost of the attempt.** One broker's traps are throttled from a quarter of the time on, not half, if the log is late meanwhile. So is a rule that is over eight times slower than its cost says, if its calls take over 1 ms.

**What it missed.** Each transaction had 1 ms free, so the same work in 192 calls was never restrained. A flood of calls that are as quick as their cost says is an ordinary overload, and [still delays the others](../../docs/known-issues.md#hostile-brokers-raise-the-others-latency-above-200-ms).
