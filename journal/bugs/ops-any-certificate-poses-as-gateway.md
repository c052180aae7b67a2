# An executor's certificate passed for the gateway on its machine

**How it showed.** A thief with an executor's file answered on the gateway's port. `keelhaul status` sent it the venue's key, and a broker sent its own.

**Cause.** Every node's certificate named its host, under the one authority that clients trusted.

**Fix.** [The gateways have an authority to themselves](../../crates/server/node/src/plan/authority.rs), which is all that `ca.pem` holds, and all that the commands and the four clients take from `cluster.json`. The ledgers have another.
Every other node has its own, which ends when it leaves the list. `ca` in `cluster.json` has them all, for monitoring, so a program of one's own that shows a key should read `gateway_ca`.

**Test.** `brokers_trust_only_gateways_and_auditors_only_ledgers_and_nobody_a_node_that_has_left` in [the plan's tests](../../crates/server/node/src/plan/tests.rs).

**Cost.** Auditors need `ledger-ca.pem` in place of `ca.pem`. Whatever asks other nodes for `/health` needs `ca` from `cluster.json`, and needs it anew when such a node is added or replaced.
