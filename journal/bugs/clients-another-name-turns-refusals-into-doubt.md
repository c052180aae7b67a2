# Another name for a gateway turned refusals into doubt

**Found by** an independent test of the clients, by a model.

**How it showed.** A wrong key gave an unknown outcome in Python, Go and Java.

**Cause.** The gateway took any name but its own for a proxy's.

**Fix.** Its mark now gives the port that the call came from. A client that finds its own there knows that the connection is its own.

**Test.** `a_gateway_that_is_dialed_by_another_name_is_not_taken_for_a_proxy`.

**Cost.** A proxy that adds no header passes for none on about one connection in 28,000, by chance. That matters only if it also retries.

**What failed, and what is left.** A NAT that changes ports still looks like a proxy. The whole address would be exact, but would show a proxy's inner address to anybody. The names in the certificate would not do, as a balancer often shares them.
