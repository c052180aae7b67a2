# `init` dropped `listen`, and opened a node's ports

**Found by** an independent test, by a model. A gateway that was told to listen on one address answered on another after `init --set`.

**Cause.** `listen` could only be written into a node's file by hand, and `init`, `rotate` and `recover` write every file anew from the plan.

**Fix.** The plan keeps it for each node, and the list of machines sets it with `listen=`. Whoever opens a plan takes up a `listen` from the files beside it. A list that says nothing changes nothing, and a new node takes what all the others on its host have.

**Not chosen.** If the list were the only truth, as it is for sites, the first `init` with an old list would open the ports once more. Refusing a file that has the line would also stop `recover`, at the worst moment.

**Left.** A line that was added only to the copy on the node's machine is out of the plan's sight.

**Test.** `the_interface_to_listen_on_comes_from_the_list_and_one_in_a_file_is_not_dropped`, in [the plan's tests](../../crates/server/node/src/plan/tests.rs).
