# Full disks

## The problem

Nothing is pruned while the store is away, so every sequencer and archive filled its disk at about the same moment. A failed write stopped the node. Its supervisor started it again, and it stopped again.
The budget of the backlog did not help, since it knows nothing of the disks' size.

## Who brakes

A sequencer could refuse to append. But a gateway may refuse only what it has never sent, so brokers would get `outcome_unknown`. The brake must be at the gateways, and nodes tell them when they are short.

| brake when | why, or why not |
|---|---|
| any disk is nearly full | A stray file on one machine would stop a venue that can do without that machine. |
| those with room are no majority | Right as a rule. But while the store is away it gives up the smallest disk, though all are on the same course. |
| **the second, or the first while the store is away** | |

The gateways already get each node's report twice a second, which could have carried this. But the simulation has no reports, and half a second at the highest rate is tens of MB.
So there is a message of its own, sent ten times a second and only while there is something to say.

## Refusing transactions is not enough

We had overlooked that a read of the latest state puts an empty bundle in the log. Brokers who poll during a long outage would use up any reserve. And a venue needs room to get out:
an archive writes a checkpoint before anything can be deleted. So half of the reserve is for reads and the venue's urgent requests, and below that nothing is added.

## When it is full all the same

Another program can fill a disk. We could have made every writer handle the error, in the log, the archive's three threads and the ledger. Instead the write itself waits and tries again.
A node may be paused at any instruction, so this adds no state that was not tested already. A failed `fsync` still stops the node, since the kernel may have dropped what it could not write.

The cost is that such a node deletes nothing while it waits. Somebody else must make the room.

## Tests

[On real processes](../crates/cli/tests/operations/disks.rs), sequencers have 64 MiB each and the store is taken away. They brake, and when it is back they prune and go on with no other help.
In a second test all nine disks are filled to the last byte and their nodes restarted. The simulation does the first for sequencers and for archives, and checks every promise afterwards.

In one run under load, on a busy machine, a whole venue shared 900 MiB and was offered 150,000 transactions a second with its store away. It braked with 190 MiB left, of a reserve of 225. It took transactions again within 12 s of the store's return.
