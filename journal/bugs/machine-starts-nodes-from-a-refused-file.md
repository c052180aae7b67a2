# `machine` started nodes from a file that it had refused

**Found by** two independent tests, of the operator's tools and of files from outside, by models, on aaf7d2d3.

**How it showed.** With a host's file cut short, a node that died stayed down, and SIGHUP took the gateway down. With another venue's file, the gateway came back in that venue, and stayed there after the right file was back.

**Cause.** The machine kept the last right file for itself, but gave each node the path. A node that starts has nothing to compare a file with.

**Fix.** Nodes never see the operator's file. The machine holds the last one that it accepted in memory, and they read and follow that, through `/proc`.

**The fix's own bug.** An independent test, by a model, gave the program a capability with `setcap`, and no node could then open that copy, as Linux hides such a process. The machine now undoes that. Only that test's script shows it, since it takes two users.

**Not chosen.** A copy in the data folder would keep replaced secrets on disk, and could not be written when the disk is full. Refusing SIGHUP beside a wrong file would have left the deaths.

**Test.** `nodes_start_from_the_last_right_file_while_the_machine_refuses_another`, in [machine.rs](../../crates/cli/tests/operations/machine.rs).

**Cost.** A running node takes a new file up to 0.2 s later.
