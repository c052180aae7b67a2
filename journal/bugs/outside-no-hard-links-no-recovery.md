# A folder without hard links stored no tables, and could not be recovered

**Found by** an independent test of what the code assumes of S3 and file systems, by a model. The rehearsal passed, and `--confirm` failed each time.

**Cause.** A conditional write was a hard link, and nothing tried one before the venue began.

**Fix.** Where links are refused, it looks for the name and then renames. Two rivals can then both succeed, which the store's contract already allows for some S3 servers.
A conditional write and a delete are now tried when a store is founded or changed, and by `--confirm` before it takes anything.

**Tests.** `a_folder_needs_no_hard_links` and `a_store_that_cannot_delete_is_refused_when_it_is_founded`, in [the store's surroundings](../../crates/platform/store/tests/surroundings.rs).

**Cost.** On such a folder, a file with a bad sector must be moved away by hand, as the error says. To rename it could take an intact file out of use, since a network mount gives the same error for a timeout.
