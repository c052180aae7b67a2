# A pause of its gateway cut a busy session off

**How it showed.** 20,000 submissions arrived during a pause of 1 s, each in a frame of its own and all within the window. The connection was closed, and none was answered.

**Cause.** The HTTP/2 library takes about 10,000 small unread frames for an attack. A window counts bytes, so no useful size of it prevents that, and the library's own limit cannot be set through `hyper`.

**Fix.** The port counts small frames as it reads. After each 2,048 it reads no more from that connection until its sessions have taken in what has come. The library also counts the frames that nobody will read, so a session that has ended reads them away for 5 s.

**Test.** `a_session_answers_all_the_small_messages_that_came_while_its_gateway_was_paused` and `small_messages_that_are_on_their_way_when_a_session_ends_do_not_cost_it_its_connection` in [frames.rs](../../crates/cli/tests/api/frames.rs).

**Cost.** Other calls on a connection wait behind a session that is that far behind.
