# Behind a proxy that retries, a Python stream raised `Refused` for its own payment

**Found by** an independent test of the clients, by a model.

**How it showed.** A gateway was killed, HAProxy sent the request to another, and the only sender got `Refused` with `stream_conflict`.

**Cause.** The client counted only its own copies, and took the proxy's for a second sender's.

**Fix.** It cannot tell the two apart, so [`Replayed`](clients-python-stream-refuses-what-it-applied.md) says what is true of both: these transactions are applied once, with these results.

**Test.** `test_a_second_sender_on_a_stream_is_told_though_it_sends_the_same` gives the client the same answer as the proxy does.

**Cost.** As for that fix.
