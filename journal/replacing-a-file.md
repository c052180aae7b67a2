# Replacing a file

**The problem.** `export`, `positions` and `replay` write a draft, and rename it over the old file. Two scripts showed what that costs. Each interrupted export left a hidden draft with all that it had written.
And the new file had the caller's owner and group, and the old mode less the umask, so the back office that read it every day no longer could.

## Options

Only the last was built.

| option | why not |
|---|---|
| Delete the draft in a signal handler | It misses SIGKILL, a crash, and the kernel's killer. |
| Give the draft a fixed name, which the next run reuses | Most outputs have a date in their name, so there is no next run. |
| Always copy the finished draft into the old file | It keeps every right, but a reader sees half a file, and a kill during the copy loses both versions. |
| **A draft with no name, which gets the old file's rights and is linked in at the end** | Chosen. |

The draft is opened with `O_TMPFILE`. It gets the owner, group, mode and access list before any work is done. If the caller cannot give it those, or the file has other hard links, is a mount of its own or is in a folder that the caller cannot write,
the draft is copied into the old file, as `>` would do. Only then is the replacement not atomic, and [a named copy outlives a kill](bugs/output-in-place-loses-both-versions.md). Where a file system cannot link such a file, a named copy exists while it is copied at the end.

## Descriptors

`/proc/$$/fd/3` of the calling shell was taken for a plain file. `submit` then paid lines that the shell had skipped, and `export` replaced the shell's file. We could have read that position from `/proc/PID/fdinfo`, but cannot move it, so the shell's next write would overwrite an export.
Such a path is refused, with the advice to give `/dev/fd/3`. A pipe or a terminal has no position, and still works.

Looking for the rest of that kind, we found that only `submit` read from a descriptor's position, so `replay` of the same descriptor gave other results. `audit --transactions` and `bench --record` emptied a descriptor's file. All now open files through the same two functions.
