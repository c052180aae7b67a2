# A gateway that is sent more plain calls than it can even refuse answers late

**How it showed.** A venue on three cores was offered 60,000 plain calls a second. The p99 of the answers was over 6 s, and over HTTP/1.1 many outcomes were unknown.

**Cause.** Its gateways had a core and a half, which reads and refuses about 45,000 calls a second over gRPC, and 20,000 to 30,000 over HTTP/1.1. The profile is flat. The rest wait in the client's queue, or to connect.
Every failure that we sampled over HTTP/1.1 was the load's own: it had run out of open files, and `bench` counts a call that it could not send as unknown.

**Fix.** Only in part. [Calls that were accepted are no longer broken](gateway-overload-resets-http1.md). The late answers remain. Writing to the sockets less often gained nothing. Sessions carry the same load with prompt refusals.

**Test.** None, as it takes eight cores and a clock.

**Cost.** None beyond that fix's.
