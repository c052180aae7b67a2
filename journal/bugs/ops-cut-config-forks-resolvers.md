# A resolver whose file was cut short forked the venue

**How it showed.** One resolver was restarted on a copy of its file that lacked the last lines. It passed `--check` and `/health`. One sequence number then went to two payments, and settlement stopped.

**Cause.** The ids of the first API keys end the file, and decide which requests get numbers. They are in no log, and nothing compared them between nodes.

**Fix.** A file ends with `[end]`, and is refused without it. The venue's name is now a hash of its first keys, so a file with other keys contradicts its own name. If the name is changed too, it is another
venue's, which every link, data folder and store refuses. This is all else that a node takes from its own file:

| in the file | bears on | is checked by |
|---|---|---|
| `venue`, `generation` | the log's hash chain, and the store | the handshake, the data folder and the store |
| the names of the sequencers, archives and ledgers | what a majority is | the handshake, and [the data folder](ops-edited-file-makes-a-majority.md). A running node refuses a change. |
| `shards` | which executors hash and hold which accounts | the handshake |
| `slot_ms` | when a leader seals a batch or ends a slot | the handshake, though the log records the outcome |
| `store`, `store_key` | the backup | each object's proof, and [a mark in a store that was left](store-old-file-stops-the-backup.md) |
| `halt_key`, the ledger's and the operator's tokens | what a leader takes in | nothing: the log records the outcome |
| `sites`, the other nodes, `[settings]` | speed, admission and retention, and when the leading ledger rewrites | nothing: no replica's result depends on them |

**Test.** `a_file_that_was_cut_after_any_line_is_refused` and `a_file_with_other_first_keys_is_refused_or_else_is_another_venues` in [the plan's tests](../../crates/server/node/src/plan/tests.rs), and
`a_node_whose_file_has_other_terms_is_refused` in [the links' tests](../../crates/platform/runtime/tests/links.rs).

**Cost.** The file and the handshake have new formats. A node that missed a change of `shards` or `slot_ms` gets no link until it is restarted with its new file.
