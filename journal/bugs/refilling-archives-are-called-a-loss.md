# Nodes advised `recover` while the archives only refilled

**Found by** an independent check of a record of calls under faults, by a model.

**How it showed.** An error said that the base ledger "holds transactions that this venue lacks", and advised `keelhaul recover`. It passed by itself, four times in two runs.

**Cause.** The message came from one archive's lack of a header, after a few seconds of patience. A gateway also compared the resolvers' progress, but those lag too after a restart, and with none in touch it took 0.

**Fix.** Such nodes say only that the archives have yet to reach the batch. A gateway speaks of a loss once a resolver has executed all that a leader has committed, and is still short of the ledger. What is refused has not changed.

**A first try** took the log's end to be the furthest that the gateway had ever heard. One that ran through a restore then never named the loss, which an older test showed.

**Test.** `a_recovery_is_advised_only_once_the_log_is_known_to_be_short`.

**Cost.** After a real loss, the advice waits for a leader and a resolver.
