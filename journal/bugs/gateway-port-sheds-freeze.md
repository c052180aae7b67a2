# A busy port refused the venue's freeze

**How it showed.** With a whole cluster and its clients on four cores that were full, one of 858 freezes was refused after 0.9 s: `overloaded`, "this broker sends more than this gateway can read in time".

**Cause.** The port sheds the oldest calls of any share that has 64 waiting, once the first has waited 140 ms. The venue's share is no exception. A call was refused before its body was read, so admission, which would let a freeze pass, never saw it.
A session that was 1.2 s behind refused its submissions unread too.

**Fix.** The queue is as it was, but a call that it has marked is no longer refused at once if it shows a key with which the venue may write. A change to the keys and the opening of a session are served.
Of a submission, up to 64 KiB are read, against the venue's own memory, and it is refused unless its first transaction is of the kind that stops an abuse. A session that is behind looks at the same.
Anybody else's call is refused unread, as before.
With the venue's key offering 70,000 calls a second over HTTP/2 to a gateway with one core, 235 of 511 freezes were refused before, and none of 395 after.
Over HTTP/1.1, at 35,000 from empty pools, it was 52 of 447 before and 24 of 391 after, and in both some calls waited for over 5 s. Each is the sum of three runs on a busy machine.

We had first tried never shedding the venue's share, in a model of the queue. But the venue's key can flood a port too. At a fifth over the capacity for 30 s, the longest wait then rose from 0.14 s to 4.4 s, so a freeze had no time left to be sequenced.

**What remains.** A freeze still waits its turn at the port. So it shares the fate of the venue's other calls if those come faster than they can even be refused, which is a [known issue](../../docs/known-issues.md): it is refused after 4.8 s, or its session ends after 2.2.
To pass them, it would need a path or a key of its own, which changes the interface. It is also refused if the venue's open calls hold all its 256 MiB at that gateway.

**Test.** `a_port_that_is_behind_sheds_no_freeze_or_revocation_over_http1`, `nor_over_grpc` and `nor_does_a_session_that_is_behind`, in [urgent.rs](../../crates/server/api-server/src/api/urgent.rs).
`known_issue_a_freeze_is_read_in_time_…` among the queue's tests shows what remains, and so does `known_issue_a_freeze_is_taken_…` in urgent.rs.

**Cost.** Refusing one of the venue's own submissions takes longer, by the time to parse it. A session that is behind checks the key of each submission that it refuses.
