# A request that was known to take 300 ms was taken whole

**How it showed.** In the gateway's model, a broker whose last 760 calls took 0.5 ms each sent 600 more in one request, and everybody waited for it.

**Cause.** A price limited a request only once its broker had held up the log, so that a rule's cold start would not make a basket too large.

**Fix.** It also does once the price has held for 600 calls. Those are counted from when it last doubled. At first they were counted from the broker's first call,
and a new rule's cold start, or a pause of 150 ms, then made an honest basket too large.

A broker whose calls turn slow still holds the others up once. We tried letting no broker make more calls while those in flight are late. In the model the others' longest wait fell from 359 ms to 230, or to under 200 with less patience.
But in a slow spell of the machines, up to 315 honest transactions were then late that had been in time, and over 480 with less patience, so that is done only to brokers whose calls were never measured.
Nor can it help against one request of 2,000 slow calls. A gateway must take an honest request of that size whole, the two differ only in what the rule does with them, and what is sequenced must be executed.

That is what is left of `attack chain --attackers 5`, now that it [no longer gets its rule interpreted](exec-abandoned-calls-demote-a-rule.md). In four runs no honest call was refused, and the p99 was 360 to 600 ms:
one request of 0.3 s, or one through each of two gateways. Only splitting every large request of calls, honest baskets too, could bring that under 200.

**Test.** `a_request_that_is_known_to_take_over_200_ms_is_split`, in [shares.rs](../../crates/roles/gateway/tests/gateway/shares.rs). Two tests there show what remains.
`nor_do_they_if_the_broker_has_made_many_calls_before`, in [admission.rs](../../crates/roles/gateway/tests/gateway/admission.rs), has the honest basket.

**Cost.** Such a request gets `too_large`, and the clients split it. So does a basket of quick calls from a broker whose last 600 were slow.
