# `recover --confirm` never finished with a folder on another file system

**How it showed.** It took the store, failed to rename the folder, and asked to be run again. Each run took another generation.

**Cause.** A folder cannot be renamed to another file system, nor a mount point at all.

**Fix.** Such a folder stays where it is. If a node needs its place, its contents move into a folder inside it. If a new folder could not be written, `recover` refuses before it changes anything.

**Test.** `folders_on_another_file_system_are_left_there_and_the_recovery_finishes` in [the tests of generations](../../crates/cli/tests/operations/recovery/generations.rs).

**Cost.** None.
