# A later write to a descriptor overwrites an export (open)

**Found by** an independent test of the fixes to the commands, by a model.

**How it showed.** With `3> file`, the next write to that descriptor replaced the first entry of an export to `/dev/fd/3`.

**Cause.** The fix in `81a29802` opens the path again to append, where it used to replace the file. That leaves the descriptor's own offset behind.

**Fix.** None is built. It should write to the descriptor itself.

**Test.** [Its script](../../tests/known-bugs/clients-export-to-a-descriptor-is-overwritten.py) is expected to fail.

**Cost.** None yet.
