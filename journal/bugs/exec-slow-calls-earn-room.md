# Slow calls in small requests raised their broker's bound on calls in flight

**Found by** CI. `calls_in_the_log_are_bounded_if_a_resolver_dies_before_it_has_objected` saw 2,536 calls in the log, against a bound of 2,048.

**Cause.** A broker earns room for two more calls with each quick one. A call counted as quick if its *request* had taken under 250 ms, however few calls that held.
The test sends requests of 256 calls of some milliseconds each. Once nothing can be struck, a resolver runs those on eight cores, which can bring a request under 250 ms. One such request raises the bound to 2,560.
We have no log of the run in CI, but that figure fits it.

On four cores, with a tenth of the `cost_max` to stand in for a faster machine, the same flood on real processes got 3,992 calls into the log, and 1,989 with the fix. With a fifth it did not show. These are single runs.

**Wrong guesses.** The failure was put down to saturated cores, but it needs calls that finish *sooner*. We also suspected that a gateway forgets its calls in flight when it gives up a channel. It does, but it then sends nothing until the log is executed.

**Fix.** A call is quick only if the whole raised bound of such calls would take 250 ms or less. That is 122 µs a call at first, and 15 µs at the top.

**Test.** `slow_calls_earn_no_room_for_more_however_small_their_requests`, in the gateway's [stalls.rs](../../crates/roles/gateway/tests/gateway/stalls.rs), runs in simulated time. It got 4,864 calls in before. The test that failed is unchanged.

**Cost.** None that we know of: a broker whose calls are that slow fills the window before its bound.
