# A slow reader's session of small frames was ended

**Found by** a model, while it [fixed the same fault for large frames](../the-ports-last-faults.md#a-slow-reader).

**How it showed.** A client sent one submission in each message and read late. Once its broker's memory was nearly spent, the session ended with `overloaded`, in the test after 2,560 of 150,000 answers.

**Cause.** To hold a session back, the gateway leaves its stream unread until flow control stops the client. But the library of HTTP/2 charges each unread frame for what it lacks of 256 bytes, and closes the connection at half the connection's window.
That was 2 MiB, which small frames reach long before they fill their stream's window. So the gateway ended such a session first.

**Fix.** The connection's window is 64 MiB, which is the only way to raise that limit through hyper. A stream's is still 2 MiB. While any call leaves its body unread, the port follows the frames' heads and counts the same charge against the connection's account.
That covers a session that is held back, reflection, and a call that waits for its key to be checked.

Our first version began its count anew each time a session was held back, though the earlier frames were still unread. A test with frames of 14 bytes then lost its connection. The count now lasts until the stream is drained.

We rejected two other designs without building them. To read on into a buffer only puts the end off. To merge frames beneath the library needs the stream's id, which hyper does not give.

**What remains.** A session of small frames is still ended in good order at 24 MiB of charges on its connection, which for a lone session takes frames of under 20 bytes, or when its broker has used three quarters of its memory at the port.

**Test.** `a_session_of_small_frames_that_is_not_read_is_held_back_and_later_gets_every_answer`, in [slow_reader.rs](../../crates/server/api-server/src/api/slow_reader.rs).
`small_frames_that_wait_unread_count_against_the_budget_of_memory`, in [crowds.rs](../../crates/platform/http-server/tests/port/crowds.rs), guards the larger window.

**Cost.** A connection with a session that is held back can take 32 MiB more of its broker's 384 at the port. Every frame's head is looked at once more, which we did not measure.

**Undone,** with both tests. In an independent test of the fix, by a model, 120 idle connections with no key kept 2,783 MiB, where the budget is 64. The likely cause is that the library's table of frames never shrinks, though a cancelled call drops its charge. The count also charged frames that other streams had read, and so closed an honest connection. With the old window each such connection keeps 1.8 MiB, which is a known issue, as is this bug again.

**Second fix.** The port now [takes every frame out of the library](gateway-tiny-frames-pass-the-memory-budgets.md) as it comes, and opens the window only for what the call has read. So flow control stops a session of any frames, with the old windows. That deleted the mean size of frames, the refusal, and the pausing of a whole connection.
The test above is back, in place of the one that allowed `overloaded`.
