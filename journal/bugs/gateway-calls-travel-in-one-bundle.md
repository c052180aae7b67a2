# A broker near its bound on calls fell behind by chance, and stayed behind

**How it showed.** In the model, one broker made 266,666 quick calls a second at a gateway 2 ms from the log. With 94 seeds of 100 all were confirmed within about 12 ms. With the other six, a quarter of them took over 200.
From 3 ms it was refused with every seed. Other brokers were not affected.

**Cause.** A broker may have [2,048 calls in flight](exec-slow-rule-stalls-venue.md) at a gateway, and a bundle's results come together. Once the broker waited at that bound, each result let as many calls go at once, and those that went close together shared a bundle.
Bundles so merged and never parted. In the end one held all 2,048, and nothing was sent until the last of them had run, which made the round trip too long for that rate.

**Fix.** A bundle is closed at 512 calls, so the first are answered while the rest run. All 100 seeds are now served. The bound itself stays, and so does the limit that it sets further from the log.

**Test.** `so_is_one_broker_with_266_000_calls_a_second_at_a_gateway_3_ms_from_the_log`, in [admission.rs](../../crates/roles/gateway/tests/gateway/admission.rs).

**Cost.** More entries in the log when over 512 quick calls leave a gateway at once: at most one more for each 512.
