# Tiny frames took a gateway past its budgets of memory

**Found by** an independent test of the port, by a model.

**How it showed.** One broker's 18 connections held 1,015 MiB with frames of one byte that a call left unread. An idle connection with no key kept 1.8 MiB that nothing counted.

**Cause.** An unread frame stayed in `h2`, where it kept the whole buffer that it was read into, and a place in a table that never shrinks. hyper opens the window for each frame that it takes out, so to stop a client we had to leave its frames there.

**Fix.** The port serves HTTP/2 with `h2` itself, which keeps those two steps apart. Each stream's task copies frames into pieces of 16 KiB as they come, and the window opens as the call reads. The table so holds only what one turn has read. Its peak, and that of the table of streams, count against the connection for good.
The 18 connections now take 4 MiB. With 200 strangers the gateway grows by 61 MiB, against a budget of 64. These are single runs.

| rejected | why |
|---|---|
| to count frames beneath the library | [It was tried](gateway-slow-reader-of-small-frames.md). It cannot tell which were read, or what they keep. |
| to read on into a buffer of our own, through hyper | Nothing would stop the client. |

**Test.** [small_frames.rs](../../crates/platform/http-server/tests/port/small_frames.rs).

**Cost.** Each body is copied once more, which we did not measure. About 100 lines do what hyper did. A connection that has had 1,024 calls open counts as 1 MiB until it closes.

**What remains.** While we attacked the fix, 166 idle connections with no key held 129 MiB. Each had indexed 100 paths between large frames. Such a path seems to keep its read buffer from within `h2`'s table of headers, which the port cannot see. A smaller table binds only a client that acknowledges it. To charge every connection for the worst case would close honest pools. The fix belongs in that library.
