# The tests' S3 server was too slow for the index to be merged

**How it showed.** `books_reconcile_with_s3_as_the_store` failed twice on overloaded cores. Once history was not stored in time, and once a statement got `unavailable`.

**Cause.** The test's slot is 200 ms, so it makes 16 runs of the index in 3.2 s. A merge reads them one request after another, and `s3s-fs` held each object's body back for 40 ms, until TCP had acknowledged its head. So a merge took 6 s even on idle cores, and runs piled up for as long as the faults lasted.
A slow test therefore got slower. Beside ten busy loops on four cores it had 390 runs after 200 s. Every statement reads them all, and every visit to the store lists them, which costs that server 0.1 ms for each. With slots of 12 s a merge has 192 s.
The server also answers 500 if a file goes while it lists the folder. That is retried, and failed about one visit in 30 s.

**Fix.** The test starts the server with `TCP_NODELAY`, so a read takes 1 ms and not 45. On idle cores the merges now keep up, and the test took 22 s and not 38. Its slot, faults, load and limits are the same.

**What is open.** On cores that are overloaded several times over, runs can still pile up. Beside ten busy loops, one run passed in 71 s, and two, while the machine was compiling too, were still falling behind when we stopped them at 130 s.

**Test.** `an_object_does_not_wait_for_the_acknowledgement_of_its_head` in [s3_server.rs](../../crates/cli/tests/operations/s3_server.rs).

**Cost.** None. The product is unchanged.
