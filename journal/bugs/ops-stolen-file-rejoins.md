# A machine that was taken off the list could join again

**How it showed.** A thief wrote the successor's address into a replaced gateway's file, and read balances with no API key.

**Cause.** A certificate was checked only by its name, which the successor inherits, and the address was only what a caller said of itself.

**Fix.** Every file lists each node's key, and [every link demands it](../../crates/platform/runtime/src/node_key.rs). A node that takes over a name at another address gets a new key, and a link whose key is no longer listed is closed.
That took the place of the shared secret, the check of addresses, and the authority's part in links. A machine that is replaced under the same host name keeps its key until `keelhaul rotate`, since `init` cannot know of it.

**Test.** `a_replaced_node_is_refused_even_if_its_file_has_its_successors_address` in [the links' tests](../../crates/platform/runtime/tests/links.rs), and `a_changed_list_keeps_the_secrets_and_the_names_of_those_that_stay` in [the plan's tests](../../crates/server/node/src/plan/tests.rs).

**Cost.** `plan.json`, the nodes' files and the handshake have new formats.
