# A revoked key read new, unpublished transactions

**Found by** an independent test of the gateway, by a model.

**How it showed.** A gateway was cut off from the resolvers but not from the archives. An auditor's key fetched there the body with a payment made 5 s after its revocation was confirmed. That it also got the status and headers was a known issue.

**Cause.** A gateway learns of revocations from resolvers, and gets bodies, headers and snapshots from elsewhere. The feed had been mended for the same hole, but only the feed.

**Fix.** A header, or a body or snapshot that is not published, is given only once a resolver has shown that it has come as far. And with [one check for every read](../one-check-for-every-read.md), a gateway that hears from another that the keys have changed answers no read, not even the status, until it knows how.

**Test.** `no_read_serves_a_revoked_key_at_a_gateway_that_hears_no_resolver`.

**Cost.** Without a resolver there are no batch headers, and auditors get only what is published.
