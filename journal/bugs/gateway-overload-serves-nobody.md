# A gateway that could not read all its calls served none

**How it showed.** A gateway that carried 10,000 calls a second over HTTP/2 confirmed fewer than 10 when it was offered 70,000.

**Cause.** After shedding four late requests, a share served one step. Work under way came first, and a busy connection's own task is always under way.

**Fix.** A late share goes in rounds: it sheds four, runs once each step that is under way, and serves the newest request. A short backlog gets its turn in the same way, where a busy session could starve it before.

**Test.** `work_that_never_ends_leaves_late_requests_their_turns` among the queue's tests.

**Cost.** What is served takes time from the refusals. In that overload it confirms about 10,000 a second, and the longest wait was 2.6 s, where it was 1.3 s.
