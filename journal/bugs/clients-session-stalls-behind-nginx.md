# Through nginx under TLS, `submit` stalled for seconds at each MiB

**Found by** [a test of proxies](../what-lies-in-between.md), by a model.

**How it showed.** With nginx's default limit on bodies, 400,000 lines took 9.8 s under TLS, and 1.1 s without it.

**Cause.** nginx ends a session at that limit. Under TLS it then holds the next session's headers in its buffer, and the client sent nothing until it had those. The keep-alive ping freed them after 3 s.

**Fix.** A session opens with a ping, which a proxy may safely repeat.

**Test.** `the_rust_client_pings_a_session_before_its_answer_has_begun`.

**Cost.** One ping for each session.

**What we weighed, and what is left.** We first took the held bytes for the old session's reset, and had a silent session make another call. That gained nothing. The trace showed the new session's request leaving after 100 ms, so the reset had come.
