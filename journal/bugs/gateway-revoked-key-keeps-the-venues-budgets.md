# A revoked key's connections kept the venue's budgets

**Found by** an independent test of the gateway, by a model. It was what remained of a known issue.

**How it showed.** A connection that had once shown a full key of the venue's lost its priority with that key. But it kept its place in the venue's pool, and could fill the venue's 384 MiB with calls that need no key.

**Cause.** A connection's owner was set once.

**Fix.** Its first request after the revocation makes it anonymous again, with all that it holds. If that request shows a good key, the connection becomes that key's, like any new one. That deleted a flag, and the order among revoked connections. One that stays silent can take nothing more, and is still the first to be closed.

We did not close such connections, because the venue's own client goes on over the same one with its new key.

**Test.** `a_connection_that_calls_after_its_key_was_revoked_leaves_the_venues_budgets`.

**Cost.** A connection's owner is behind a lock, which we did not measure.

**A regression.** We went by the connection's last key, and had dismissed the case of two. An independent test of the fix, by a model, made one late call with the old key beside a session with the good one. That session was then cut at the anonymous 64 MiB.
A connection now stays the venue's while any of its last eight keys holds. The test is `a_connection_stays_the_venues_while_any_key_that_it_has_shown_holds`.
