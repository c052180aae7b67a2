# One gateway's clock decided how long a key lived

**How it showed.** A gateway that was a month fast made a key of 2 s last a month, and called a key of one day expired.

**Cause.** It issued and judged keys by its own time of day.

**Fix.** The sequencers tell each gateway the venue's time in their answers to its pings, and it runs that on by its own uptime. It never goes by a time before the log's.

**Test.** In [the tests on real processes](../../crates/cli/tests/operations/clocks.rs): `a_gateways_clock_neither_lengthens_nor_ends_a_keys_life`.

**Cost.** A key that expires takes one more trip through the log to make. At a gateway that has reached no majority of the sequencers since it started, it gets `unavailable`, even for a read with `min_seq`. Two messages have one more field.
