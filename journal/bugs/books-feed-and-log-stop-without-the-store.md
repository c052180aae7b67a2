# At level 2, an outage of the store stops feeds, the log and lookups

**Found by** an independent test of the books, by a model.

**How it showed.** After 159 s without the store at 40,000 transactions a second, or at once if the archives restarted, `/v1/log` gave 503 and feeds stood still. A payment that asked for its legs was applied, and got `outcome_unknown`.

**Cause.** To show an entry, a gateway needs every move of an account up to it. Only the historian answered that, from the store's index and a tail of at most 192 MiB.

**Fix.** An archive notes the moves as it takes in blocks, saves them in the file `moves` before each checkpoint, and answers from memory.
If the file does not reach its checkpoint, as after an upgrade, a refill or damage, it takes the earlier moves from the index once. Until then the historian answers for those.

Two other ways were considered, and not tried. Searching the history files fails once they are pruned. Keeping the moves in the registry changes the snapshots' format, and old snapshots would still lack them.

**Tests.** `the_moves_of_accounts_are_known_without_the_store_after_pruning_and_a_restart` and `an_archive_without_its_file_of_moves_needs_the_store_only_once`, in `crates/roles/archive/tests/archive/stored.rs`.

**Cost.** 16 bytes of memory for each move ever made, and about as many written with each checkpoint. An archive decodes each block's details.
