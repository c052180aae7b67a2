# A later write to a descriptor overwrites an export

**Found by** an independent test of the fixes to the commands, by a model.

**How it showed.** With `3> file`, the next write to that descriptor replaced the first entry of an export to `/dev/fd/3`.

**Cause.** The fix in `81a29802` opens the path again to append, where it used to replace the file. That leaves the descriptor's own offset behind.

**Fix.** If the descriptor is a regular file's, the command writes to a duplicate of it, from the file's end. A link to such a path counts too, where it used to have the file replaced. Pipes and terminals have no position, and are still opened anew.

**Test.** `a_later_write_to_a_descriptor_comes_after_an_export_to_it`.

**Cost.** One line of unsafe code. A descriptor that was opened only for reading now gives an error.
