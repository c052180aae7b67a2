# A read-only key of the venue's could keep itself from being revoked

**How it showed.** With such a key, 39 connections each began a query and sent no body. The venue's freeze, and its revocation of that very key, then got `overloaded`, "this broker has too many calls open".

**Cause.** A body's stated length is reserved before it is read, and all the venue's keys shared one budget of 256 MiB. The venue borrows from nobody, so that it can always stop an abuse, but a key that was meant only for watching could take all of it.

**Fix.** The venue's read-only keys have a budget of their own. A broker's still share their broker's, as it is the venue that revokes them.

**What remains.** At the port, their calls still queue with the venue's others. So with [a flood that cannot even be refused in time](gateway-port-sheds-freeze.md), a thief can still make a revocation late, or get it refused.

**Test.** `a_read_only_key_of_the_venues_cannot_take_the_memory_that_a_revocation_needs` in [urgent.rs](../../crates/server/api-server/src/api/urgent.rs).

**Cost.** The venue can make a gateway hold 256 MiB more.
