# A kill lost both versions of an output

**Found by** reading, when [the way to replace a file](../replacing-a-file.md) was chosen. It then stood among the limits.

**How it showed.** A file that has other hard links, is a mount, or cannot be replaced by its writer is emptied and then filled. A kill or a full disk in between left a part of the new contents, and nothing else.

**Cause.** The finished draft had no name, so it died with the command.

**Fix.** The draft gets a name and is synced before the old file is emptied, and the command prints that name. It is deleted once the copy is whole. It lies beside the file, or else in the temporary folder.
To refuse such files would keep the replacement atomic, but would break every job that writes to a mounted file or to a colleague's.

**Test.** `a_command_that_is_killed_as_it_overwrites_a_file_in_place_leaves_a_whole_copy` in [drafts.rs](../../crates/cli/tests/drafts.rs).

**Cost.** One more sync, and a line on standard error. A reader of such a file can still see half of it, as no system call replaces an inode's contents at once.
