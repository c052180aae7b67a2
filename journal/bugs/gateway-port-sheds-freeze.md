# A busy port can refuse the venue's freeze

**How it showed.** With a whole cluster and its clients on four cores that were full, one of 858 freezes was refused after 0.9 s: `overloaded`, "this broker sends more than this gateway can read in time".

**Cause.** The port sheds the oldest calls of any share that has 64 waiting, once the first has waited 140 ms. The venue's share is no exception. A call is shed before its body is read, so the port cannot tell a freeze from the venue's other calls, and admission, which would let it pass, never sees it.

**Fix.** None. The refusal is explicit, and the freeze can be sent again. We tried never shedding the venue's share, in a model of the queue. That serves the freeze in a short backlog. But the venue's key can flood a port too.
At a fifth over the capacity for 30 s, the longest wait then rose from 0.14 s to the call's timeout of 4.4 s, which leaves no time to sequence it, and 9% of the calls were still refused. So a freeze would wait for seconds where it is now served or refused at once.
A real fix needs the port to know a freeze before it queues it, by a path or a key of its own, which changes the interface.

**Test.** `known_issue_a_freeze_is_served_however_many_other_calls_the_venue_has_waiting` among [the queue's tests](../../crates/platform/http-server/src/fair_queue/tests.rs).

**Cost.** None.
