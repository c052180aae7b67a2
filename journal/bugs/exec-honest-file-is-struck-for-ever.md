# An honest file sent with the venue's key was struck at every resend

**Found by** an independent test of execution, by a model, and by the simulation's seeds 3117000168, 3117000240, 3118000069, 3118000087 and 3618000174.
After 100,000 cheap lines, the same 2,048 calls to a dearer rule were struck about 14 times a second, until `submit` timed out.

**Cause.** A strike threw away what the resolvers had seen of the calls' cost, so they stayed a surprise. A broker gets through anyway, as it is throttled and told to send less. The venue was exempt from both.

**Fix.** Struck calls [count towards the usual cost](../stalls-that-no-strike-ends.md#what-we-did). With that alone the file took 4 s and two strikes, and the five seeds passed.
But it is no guarantee, and [the bound on a stall](exec-failed-calls-buy-a-long-stall.md) learns nothing, so it would have brought the livelock back.

So for 100 s after a strike, the venue may have a quarter as many calls in flight as it had. A larger request gets `too_large` with `fits`. Each further strike divides that again, down to one group's 16.
We did not treat the venue as a struck broker, which may send only two calls at a time.

**Test.** `a_struck_request_of_the_venues_comes_back_in_ever_smaller_pieces_and_one_at_a_time`, in the gateway's [stalls.rs](../../crates/roles/gateway/tests/gateway/stalls.rs).

**Cost.** After a strike, the venue's calls go in smaller requests. The file now takes 5 s, with three strikes.
