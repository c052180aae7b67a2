# A proxy at a gateway's own address could get a paid request called refused

**Found by** the review of [an earlier fix](clients-proxy-passes-for-a-direct-connection.md), by a model, which left it open.

**How it showed.** A proxy that stood at the address in `cluster.json`, and added no header, repeated a call. Python, Go and Java took the second copy's refusal for that of their only one.

**Cause.** The gateway guessed from the dialed URL whether a call was direct, and named its connection only if not.

**Fix.** It always names the connection, and the client compares that with its own. The guess is deleted, with the gateway's knowledge of its own address. The Rust client, whose changes of keys are single calls, now compares too.

**Test.** `a_refusal_of_a_proxys_repeat_is_not_taken_for_that_of_the_request`, whose relay now passes for the listed address.

**Cost.** A NAT or a tunnel looks like a proxy. Behind one, those three clients wait out an overload, and report an unknown outcome for a refusal that is not final, such as that of a wrong key. Each call that asks costs a digest at both ends.

**What we weighed.** A value from the TLS session would be exact through a NAT, but Python and Java do not export one. A setting that says "there is a proxy" leaves the default wrong.
A transparent proxy that keeps both ends' addresses and ports, and adds no header, still cannot be seen.
