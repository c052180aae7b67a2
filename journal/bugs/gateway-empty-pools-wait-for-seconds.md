# A step from empty pools to near a gateway's capacity brought waits of seconds

**How it showed.** 200 brokers stepped to 14,000 calls a second over HTTP/1.1, at a gateway on one core. The longest wait was 1.1 to 5.6 s, where 0.3 had refused the excess within 0.7 s.

**Cause.** Since [the fix for pauses](gateway-pause-refuses-honest.md), the first call of a new connection was never shed. The backlog that a step leaves was served in what little time the open connections left over.

**Fix.** Such a call is refused once it has waited 280 ms, and its connection stays. That spares the venue, a broker with up to eight connections, a call that follows a handshake, and one that waits behind [somebody else's flood](gateway-hostile-backlog-takes-a-third.md). After a standstill it spares everybody, for twenty times as long as that lasted, and at most 5 s. What is shed from open connections after a pause of 250 ms, and not only of 500, gets `unavailable`, as no broker is to blame.

**What remains.** Clients that hang up after 250 ms and connect again can still drive a gateway that is near its capacity into [an overload](promises-overload-gives-no-answer.md), with waits of seconds. `known_issue_so_is_a_step_of_clients_that_hang_up_after_250_ms` shows that in the model. With a gateway on two cores, a step to 40,000 a second from pools of up to 512 had waits of 5 s, and a fifth was never sent. Pools of 24 at 80,000 a second were all served through a pause, but waited up to 4.3 s. Both loads were at or over that machine's capacity.
A hang-up throws a connection away, so each resend costs nearly twice what a call does, and at 95% of the capacity there is no time for that. In the model we tried refusing newcomers after 70 or 140 ms, giving them more of the time or less, taking in the kernel's whole queue, and dropping unread a connection whose client has gone. None brought the longest wait under 1.2 s. Most left more calls unsent, or lengthened the waits of an ordinary overload.

**Test.** `a_step_from_empty_pools_is_served_whole_or_its_excess_is_refused_within_a_second` in a model of the pools, and `a_pool_that_grows_faster_than_it_can_be_served_is_refused_but_a_small_one_is_not` in [overload.rs](../../crates/platform/http-server/tests/port/crowds.rs).

**Cost.** Such a step gets a few calls in a hundred refused again, which were served late.
