# The venue's first call after a revocation waited behind the thief's

**Found by** a model, in earlier work on the port. It was a known issue.

**How it showed.** The venue's own connection had last shown the stolen key. After the revocation, a freeze with a good key on it was read after all 300 of the thief's calls.

**Cause.** All connections of a revoked key shared the strangers' one flow, which is first come, first served. The thief could keep that full for as long as it liked.

**Fix.** Until its first request after the revocation, such a connection queues with the handshakes, where each address takes turns. If that request gives it no priority, it joins the strangers.
In a crowded port, those that have made such a request are dismissed first. A thief at the venue's own address can so be ahead only once with each connection, as it could with new ones.

**Test.** `a_freeze_passes_a_busy_thief_though_its_own_connection_last_showed_the_revoked_key`, in [urgent.rs](../../crates/server/api-server/src/api/urgent.rs).

**Cost.** One more lookup of the key for each of the venue's requests.
