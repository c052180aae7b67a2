# `up` overwrote the files of a concurrent `rotate`

**Found by** an independent test of the plan's lock, by a model.

**How it showed.** `rotate` ran while `up` waited for its nodes. `up` then wrote its older `ca.pem` and `cluster.json`, and brokers who were given those failed TLS after the next step.
In a folder without `config`, `recover` could likewise undo a `rotate`.

**Cause.** `up` wrote both from the plan that it read at its start, after it had let go of the lock. `demo` did so again whenever it restarted a node. Both also asked for the nodes' health with the old certificates.
The lock is on `config`, and [may not make that folder](ops-refused-recovery-leaves-a-folder.md), so without one there was no lock.

**Fix.** A local cluster locks the plan and reads it again before each write. It also reads it again while it waits for a node.
While `config` is missing, the lock on the plan's own folder stands in. The command that makes `config` locks it under another name and then renames it.

**Not chosen.** To hold the lock until `up` is ready would refuse `rotate` at a venue that already serves. The folder's lock alone leaves a gap: once `config` appears, a second command would lock that while the first still writes.

**Tests.** `a_local_cluster_undoes_no_step_of_a_rotation_and_still_reaches_its_nodes`, in [rotation.rs](../../crates/cli/tests/operations/rotation.rs), and `a_plan_without_a_config_folder_is_locked_before_and_after_that_is_made`, in [the plan's tests](../../crates/server/node/src/plan/tests.rs).

**Cost.** Before it writes `cluster.json`, `up` waits for a running `rotate` or `init`, for up to five minutes.

An independent test of the fix, by a model, found one more cost. If `config` is deleted under a running `up`, `rotate` now says that it cannot lock the plan, until `up` is restarted.
