# One gateway's clock decided how long a key lived

**How it showed.** A gateway that was a month fast made a key of 2 s last a month, and called a key of one day expired.

**Cause.** It issued and judged keys by its own time of day.

**Fix.** The sequencers tell each gateway the venue's time when it asks, and it runs that on by its own uptime. A key that the log has ended stays so, whatever that time is.

**Test.** In [the tests on real processes](../../crates/cli/tests/operations/clocks.rs): `a_gateways_clock_neither_lengthens_nor_ends_a_keys_life`.

**Cost.** A key that expires takes one more trip through the log to make. It needs [a node that has kept the time](promises-new-gateway-refuses-keys-that-expire.md). The messages have changed.
