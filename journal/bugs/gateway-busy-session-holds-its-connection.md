# A session that worked through a long message kept its connection from being read

**How it showed.** By reading, and then with a message of 100,000 submissions and some thousands of small frames behind it. A ping on that connection was answered only after the last submission.

**Cause.** After 2,048 small frames [a connection is not read](gateway-session-cut-after-pause.md) until its sessions have taken them in, and a session read only between two messages.

**Fix.** It also reads whenever a submission waits or yields, up to the same 2 MiB ahead. Beyond that the connection still waits, until the session catches up, or is ended for being 2.2 s behind.

**Test.** `a_session_that_works_through_a_long_message_does_not_keep_its_connection_from_being_read` in [frames.rs](../../crates/cli/tests/api/frames.rs).

**Cost.** None.
