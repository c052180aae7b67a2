# On a slow line, feeds starved, a statement never came, and a file could not be finished

**Found by** an independent test of the clients, by a model.

**How it showed.** At 2 Mbit/s, a feed in Rust, Go or Java that was behind dropped five sixths of what the line brought. At 1.5 Mbit/s, `keelhaul statement` said that no gateway answers. At 0.5, a second run of `submit` never got past the applied lines.

**Cause.** gRPC shows a client only whole messages, and a batch of up to 2 MiB took longer than the 2.5 s that count as silence. A statement's page always had 10,000 lines, and 6 s to arrive. `submit` read applied lines 8,000 at a time, and when that timed out sent them again in requests of the full size.

**Fix.** The gateway cuts each batch into messages of 32 KiB, each with its own `next`. That mends every client of gRPC, and the batch is still made and written at once. To size batches by how fast the last was taken would not work, as the windows and the sockets' buffers take megabytes at once.
Both commands size their pages by their time, as `export` does, and `submit` sizes repeats as it does new lines. Python's `statement` takes the `limit` that the other three have.

**Tests.** `a_feed_that_is_behind_gets_large_batches_in_small_messages_with_each_of_its_entries_and_none_of_anothers`, `a_long_statement_begins_with_a_page_that_crosses_a_slow_line_in_time`, and `applied_lines_that_must_be_sent_again_go_in_requests_that_grow_as_slowly_as_new_ones`.

**Cost.** A long statement takes two more calls, and a second run of `submit` two more pages.

**What remains.** The libraries' pages keep their documented size, so on a slow line a program must give a `limit`.
