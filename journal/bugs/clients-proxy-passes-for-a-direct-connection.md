# A proxy could pass for a direct connection

**Found by** a review of [the fix for other names](clients-another-name-turns-refusals-into-doubt.md), by a model.

**How it showed.** A proxy that added no header reached the gateway from the client's own port number. Python, Go and Java then took its refusal for that of their only copy.

**Cause.** The gateway's mark was a port, which names no connection. The client's whole address would not do either, as two connections from one machine can share it.

**Fix.** The mark is a digest of both ends' addresses and ports. Python also remembers a direct route by its address, and not by its name alone. The Rust client takes every mark for a proxy's.

**Test.** `a_proxy_that_has_the_clients_port_number_does_not_pass_for_a_direct_connection`.

**Cost.** A gateway that is dialed by another name through a NAT now always looks proxied, so some refusals are unknown outcomes there. Whoever can guess most of a proxy's inner addresses can confirm them against the digest.

**What we weighed, and what is left.** A proxy at the very address that `cluster.json` lists is still not noticed unless it adds a header. To compare the ends there too would take exact refusals from every broker behind a NAT.
