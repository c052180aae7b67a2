# Reads and restarts of the base ledger

## A deposed leader answered reads

The ledger's leader answered reads from its own state. One that had been paused, and had been replaced meanwhile, went on doing so until it heard of the
new term. An outside check saw `finalized` go back, which is the one thing that a reader of a ledger must be able to rule out.

| option | cost | why not |
|---|---|---|
| Let readers compare the head's `revision`. | none | The posters already do. But a stranger with one request has nothing to compare with. |
| Put every read through the log. | an fsync on three disks for each read | Reads need no key, so anyone could grow a log that is never pruned. |
| Give the leader a lease. | none | It trusts a clock, and a paused process is exactly the one whose clock cannot be trusted. |
| **Confirm the leader with a majority before answering,** as Raft's ReadIndex does. | one round trip among the replicas, shared by all reads that wait | chosen |

This was decided by reasoning. The confirmation is two messages of the ledger's own and not a feature of the replicated log, since the sequencers have
no use for it: their readers go through the log already. The planted bug `read-from-a-deposed-leader` takes it out, and a test catches that.

## A restart applied the whole log

The log grows by up to 1.9 GB a day, and a replica read all of it before it could lead. The usual cure, a Raft snapshot and a pruned log, does not fit:
the log is the only copy of the payloads, so a snapshot would be as large as the log. What a restart really rebuilt was small, namely where in the log each final
entry lies. That index is now a file with a slot for each height, and a checkpoint every 32 commands holds the few entries that are not final.

    benchmarks/long-chain.py target/release/keelhaul FOLDER 20000 250000 25000000

| the chain | a restart with the checkpoint | with the checkpoint deleted |
|---|---|---|
| 1.1 MB | 0.03 s, 5 MB read | 0.06 s, 2 MB read |
| 96 MB | 0.01 s, 6 MB read | 0.17 s, 105 MB read |

These are [single runs](../benchmarks/results/long-chain/20000-accounts.txt) with the files in memory, so the bytes say more than the seconds. They are all that the
process had read when it became healthy, and we did not look into why the short chain read more with its checkpoint than without. A year of full entries would be 690 GB.

Our first design answered damage to the index by applying the whole log again. But damage there is noticed only when a *leader* reads it, and the ledger would
then stand still for the whole replay. So each slot holds its record twice, and only the loss of both copies costs a replay.

A restart still reads every note. The notice board's proof of work keeps those to a few dozen a slot under a flood, and without one there are hardly any.
