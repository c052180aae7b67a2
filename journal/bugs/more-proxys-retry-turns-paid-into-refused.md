# A proxy's retry turned a payment into a refusal

**Found by** an independent test that followed other tests' leads, by a model.

**How it showed.** One gateway took a payment and died. HAProxy tried another, which was cut off and said `unavailable`. The client reported a refusal.

**Cause.** The clients counted only their own copies, and could not tell that a proxy was in between.

**Fix.** A call names the URL that was dialed. If that is not the gateway's own host and port, or the call has a proxy's header, the answer says so. A refusal with that mark no longer clears the doubt about its copy.
The Rust client's submissions never had the bug, as it sends nothing until a gateway has begun to answer its session. Its changes of keys had, and now heed the mark.

**Test.** `a_refusal_of_a_proxys_repeat_is_not_taken_for_that_of_the_request`. It replaces a test whose relay made up a refusal inside the Rust client's session, which no proxy does.

**Cost.** Behind a proxy, a port forward or another name for the gateway, Python, Java and Go report `unavailable`, `halted` and `unauthenticated` as unknown outcomes with that cause, and wait out an overload even if asked to report it.

**What failed, and what is left.** We first only forbade retries in the guide, having concluded that the client gets the same bytes either way. It need not.
We weighed addressing each copy to one gateway process, which would take it only once. That keeps refusals exact behind a proxy, but needs a handshake before the first payment, and doubles the calls to a pool.
A gateway of 0.5.0 gives no mark. Nor can any notice a proxy that takes over its own address and adds no header.
