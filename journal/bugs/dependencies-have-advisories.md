# Two dependencies had security advisories

**How it showed.** `cargo deny check advisories` had not been run for 0.3. With the database of August 2026 it named `lru` 0.16.4 (RUSTSEC-2026-0253) and `protobuf` 2.28 (RUSTSEC-2024-0437).

**Cause.** The first needs a key that panics when it is dropped, and ours are strings and numbers. The second is a recursion in the parser. The Raft library parses only changes of its own membership, which we never make, and its messages travel in our own encoding. So neither could be reached.

**Fix.** `lru` is now 0.18.5. The Raft library has no release with a later `protobuf`, so [deny.toml](../../deny.toml) excuses that advisory, with the reason.

**Test.** `cargo deny check advisories` passes with that database. It needs the network, so CI does not run it.

**Cost.** None.
