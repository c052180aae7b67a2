# An executor's certificate passed for the gateway on its machine

**How it showed.** A thief with an executor's file answered on the gateway's port. `keelhaul status` sent it the venue's key, and a broker sent its own.

**Cause.** Every node's certificate named its host, under the one authority that clients trusted.

**Fix.** [The gateways have an authority to themselves](../../crates/server/node/src/plan/authority.rs), which is all that `ca.pem` holds, and all that the commands and the four clients take from `cluster.json`. The ledgers have another.
Every other node has its own, which ends when it leaves the list. `monitoring_ca` in `cluster.json` has them all. Off loopback, `ca` has only the gateways', so a program that was written for 0.3 is safe too.

**What remains.** On loopback `ca` still vouches for every node, since outside checks reach each node's `/health` by it, under the same host as the gateway. No set of certificates gives both:
a client's verdict follows from its authorities, the host and the certificate, and never from the port, so what passes at the executor's URL passes at the gateway's. Nor has an address a second name that all clients resolve and keep apart, and those checks find a node by the host in its `url`.
A key usage cannot part them either, as one client, set up in one way, must accept both.
A certificate for a loopback address is of use only to a program on the same machine, and by default those ports have no TLS at all.

**Test.** `brokers_trust_only_gateways_and_auditors_only_ledgers_and_nobody_a_node_that_has_left` in [the plan's tests](../../crates/server/node/src/plan/tests.rs).

**Cost.** Auditors need `ledger-ca.pem` in place of `ca.pem`. Whatever asks other nodes for `/health` off loopback needs `monitoring_ca` from `cluster.json`, and needs it anew when such a node is added or replaced.
