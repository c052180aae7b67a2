# A refused HEAD had a body over HTTP/2

**Found by** an independent test with curl, by a model. The client saw a protocol error, and no 401.

**Cause.** `h2` sends what it is given. Only the router dropped the body, and a call that is refused for its key never reaches that.

**Fix.** The port itself ends the stream after the head of any answer to a HEAD, as hyper does for HTTP/1.1. Mending the refusal alone would have left every other answer that passes the router by.

**Test.** [head.rs](../../crates/platform/http-server/tests/port/head.rs).
