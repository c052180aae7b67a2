# A layer beneath h2 hung sessions

**Found by** an independent test of sessions, by a model, with Python's h2 as the client. It was in no release.

**How it showed.** A session got no more answers, if 40 KB of other calls' answers were unacknowledged, or if the client narrowed its windows just as an answer was sent.

**Cause.** The layer paid for its writes in advance from the client's window, and held what it had not spent. Its own tests used h2 at both ends, which opens a window long before it is empty.

**Fix.** [The layer was taken out.](../past-the-library.md#why-it-is-not-in-the-product) Both of the tester's scripts then passed three times. The repository has no test of it, as the code is gone.

**Cost.** 2 µs a transaction at the gateways.
