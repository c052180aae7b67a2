# The program died on a processor without `popcnt`

**Found by** an independent test of what the code assumes of its surroundings, by a model.

**How it showed.** On QEMU's default processor, `replay` ended with SIGILL and no message.

**Cause.** The state's trie had the instruction in inline assembly.

**Fix.** The assembly is deleted, and the compiler counts the bits. A check at the start would only have given a message where 0.4 ran.

**Test.** `it_runs_on_the_processor_that_qemu_gives_by_default`, in [replay.rs](../../crates/cli/tests/replay.rs). It failed before the fix.

**Cost.** About a dozen instructions for each level of a sparse lookup, unless the build names a newer processor. It was not measured alone.
