# `up` overwrites the files of a concurrent `rotate` (open)

**Found by** an independent test of the plan's lock, by a model.

**How it showed.** `rotate` ran while `up` waited for its nodes. `up` then wrote its older `ca.pem` and `cluster.json`, and brokers who were given those failed TLS after the next step.

**Cause.** `up` writes both from the plan that it read at its start, after it has let go of the lock.

**No fix is built.** To hold the lock longer would refuse `rotate` at a venue that already serves, and `up` writes the files again whenever it restarts a node. It should read the plan again each time.

**Test.** [Its script](../../tests/known-bugs/ops-starting-up-undoes-a-rotations-ca.py) is expected to fail.
