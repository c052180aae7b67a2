# A memo that was cut within a letter stayed in doubt in Go, and was changed in Java

**Found by** an independent test of the clients, by a model. Java's case was its lead.

**How it showed.** After `memo[:140]`, Go tried until its timeout and reported an unknown outcome, as did every resend. Java paid, with a question mark in place of half a surrogate pair.

**Cause.** gRPC reports a failure to encode as it does a broken call. Java's protobuf replaces what it cannot encode.

**Fix.** Go encodes each call once, before any copy, and refuses for good if that fails. Its shared calls did so already, so their own way to a gateway is deleted. Java checks references and memos. Python's reach the gateway, which refuses them.

**Test.** [The table of requests that can never be taken](../../crates/cli/tests/clients/dead_ends.rs), which runs against all four clients.

**Cost.** A Java program that cuts such a text gets `malformed` where it used to pay.
