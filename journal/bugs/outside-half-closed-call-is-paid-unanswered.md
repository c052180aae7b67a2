# A client that closed its sending side got no answer, though it had paid

**Found by** an independent test of unusual surroundings, by a model. `nc -N` and some relays do this.

**Cause.** The HTTP library took the end of input for a hang-up, and dropped the call under way. The port also dropped any new connection whose client had closed before its first read.

**Fix.** The library now answers. The port gives up such a connection only if it has queued behind 64 others and is owed no answer, and then sends the usual 429.
To serve those too would have an overloaded port work for clients that have left, and TCP does not tell the two apart until something is written.

With that setting the library reads nothing while it answers. A closed feed would have kept one of its broker's 16 places for two heartbeats, so the port watches a feed's socket itself. A half-close still ends a feed.

**What failed.** We first ended an abandoned connection with an error from its read. Some clients then got no 429.

**Test.** [half_closed.rs](../../crates/platform/http-server/tests/port/half_closed.rs). Its first two tests failed before.

**Cost.** A call over HTTP/1.1 whose client has left now runs to its end.
