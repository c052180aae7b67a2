# `submit` crawled over a round trip of 0.6 s

**Found by** an independent test of the clients, by a model.

**How it showed.** It applied 7,500 of 30,000 lines in a minute, where 0.5.0 had done all.

**Cause.** Since requests go one at a time, each was timed together with the one before it, and none grew.

**Fix.** A request is timed from when it can leave, and grows while that is under 2 s.

**Test.** `a_distant_senders_requests_grow`.

**Cost.** None.
