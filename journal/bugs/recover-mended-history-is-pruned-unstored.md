# Beside an unreadable file, a recovery's mended history could be pruned unstored

**Found by** an independent test of the core, by a model. `recover` fetched two lost files' transactions and exited with 0. One file's entries then got `pruned`.

**Cause.** A hole's run is taken out of the index, so that the archives store it before they prune. A run with an unreadable earlier file could not be made again, and so stayed.

**Fix.** The rehearsal and `--confirm` refuse, and name that file. `--accept-lost-tables` goes on as before. To take the run out anyway would stop all storing until the file can be read.

**Test.** `an_unreadable_file_is_an_obstacle_to_mending_only_before_a_hole_in_its_run`.

**Cost.** A file in cold storage must be restored if a later file of its run is lost.
