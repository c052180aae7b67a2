# An executor's certificate passed for the gateway on its machine

**How it showed.** A thief with an executor's file answered on the gateway's port. `keelhaul status` sent it the venue's key, and a broker sent its own.

**Cause.** Every node's certificate named its host, under the one authority that clients trusted.

**Fix.** [The gateways have an authority to themselves](../../crates/server/node/src/plan/authority.rs), which is all that `ca.pem` holds, and all that the commands and the four clients take from `cluster.json`. The ledgers have another.
Every other node has its own, which ends when it leaves the list. `monitoring_ca` in `cluster.json` has them all. Off loopback, `ca` has only the gateways', so a program that was written for 0.3 is safe too.

**On loopback.** There `ca` vouches for every node, since programs reach each node's `/health` by it. A client's verdict follows from its authorities, the host and the certificate, and never from the port, so in 0.4
what passed at the executor's URL passed at the gateway's. We had written that no address has a second name which all clients resolve and keep apart. That was wrong for the one address that `up` uses:
the gateways are now `localhost`, and the other nodes `127.0.0.1`. A gateway's certificate names both, so a URL that a broker has kept still works. A plan from 0.4 keeps its URLs until its certificates are made anew, which `up`, `init` and `rotate` do.
An operator's own certificate is chosen by the name that the client asks for, and may well be for `localhost`, so with one the names change places.

**On other loopback addresses.** One such as `127.0.0.2` has no second name, so `ca` either vouches for a gateway's neighbours or cannot reach them. We first chose to vouch, and called that a limit.
An independent review by a model saw that no promise needs it. `ca` now leaves them out, and their `/health` takes `monitoring_ca`. The test is `on_a_loopback_address_with_one_name_ca_takes_only_a_gateway_for_a_gateway`.

**Test.** `brokers_trust_only_gateways_and_auditors_only_ledgers_and_nobody_a_node_that_has_left` and `on_loopback_ca_reaches_every_node_and_takes_only_a_gateway_for_a_gateway` in [the plan's tests](../../crates/server/node/src/plan/tests.rs).

**Cost.** Auditors need `ledger-ca.pem` in place of `ca.pem`. Whatever asks other nodes for `/health` off loopback needs `monitoring_ca` from `cluster.json`, and needs it anew when such a node is added or replaced.
