# `machine` vouched for a node that it did not run

**Found by** an independent test of the operator's tools, by a model, on aaf7d2d3.

**How it showed.** An archive's own service was left running when its host went over to `machine`. The machine's archive died at every start, yet `/readyz` was 200, and SIGHUP logged that every node had restarted.

**Cause.** It asked the node's port, where the other process answered.

**Fix.** A node tells its machine when it has its ports, and only then is the port asked. To ask whether the child lives would not do, since it waits five seconds for its folder before it gives up.

**Test.** `a_machine_does_not_take_another_process_for_its_node`, in [machine.rs](../../crates/cli/tests/operations/machine.rs).
