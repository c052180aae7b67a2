# On loopback, a stranger could pass one node's handshake on to another

**How it showed.** A process that knew no secret connected to two nodes, and relayed each one's handshake to the other. It then read a balance as a gateway, and stopped the sequencers as an archive.

**Cause.** Without TLS, the proof of the secret did not say who had dialed, and later frames had no proof at all.

**Fix.** The plain path is gone. Every link is under mutual TLS with [listed keys](ops-stolen-file-rejoins.md). `--tls` now bears only on the HTTP ports.

**Test.** `two_nodes_that_a_stranger_connects_to_each_other_do_not_take_it_for_a_link` in [the links' tests](../../crates/platform/runtime/tests/links.rs).

**Cost.** A cluster on loopback now encrypts what its nodes say to each other, as any other always has.
