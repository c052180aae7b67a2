# An empty file with a huge number in its name aborted `recover`

**How it showed.** `recover` ran out of memory, and an archive's refill never ended.

**Cause.** The numbers in the names of pieces sized a list of pages before any proof was checked. Names of writes, tables, runs, snapshots, leases and generations were believed in smaller ways.

**Fix.** A name counts only if it is exactly what the venue would write, and its numbers are used only once the object's proof has been checked. An object of over 1 GiB, or one that is no file, is not read at all.

**Test.** `no_stray_object_changes_what_is_kept` and `among_stray_objects_the_archives_store_and_refill` in [the simulation's remains](../../crates/testing/sim-cluster/src/run/remains.rs) fill every folder with names that are nearly right.

**Cost.** A lease now ends with a proof, like other private objects.
