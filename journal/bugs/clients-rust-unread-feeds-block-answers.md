# Two unread feeds blocked the Rust client's answers

**Found by** an independent test of the clients, by a model, which read it in the code.

**How it showed.** Only in the test below: with two calls' answers unread, a third call on that connection got nothing.

**Cause.** Each call has a window of 16 MiB, and the connection had 32 MiB for all.

**Fix.** The connection has the largest window that HTTP/2 allows, which 128 unread feeds would fill.

**Test.** `answers_that_nobody_reads_leave_room_for_those_of_other_calls`.

**Cost.** Each unread feed can hold 16 MiB of the client's memory, where all together held 32.
