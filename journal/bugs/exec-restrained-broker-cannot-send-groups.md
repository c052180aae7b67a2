# An honest broker whose one request was slow could send no group for minutes

**How it showed.** In the gateway's model, 2,048 calls of 0.6 ms got their broker restrained for two minutes. Every group with three legs that call a rule was refused meanwhile.

**Cause.** Such a broker may have 250 ms of calls in flight, counted at their worst. That is two calls, and a group cannot be split.

**Fix.** It may have one group in flight in their place. If that takes over 250 ms, it may send no more of them there while it is restrained.

**Test.** `a_broker_that_has_held_up_the_log_may_send_one_group_at_a_time_until_one_is_slow`, in [stalls.rs](../../crates/roles/gateway/tests/gateway/stalls.rs).

**Cost.** A hostile broker that is restrained can stop the venue once more at each gateway, for up to 2 s.
