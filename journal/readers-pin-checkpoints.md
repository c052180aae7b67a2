# Readers pin checkpoints

**The problem.** In 0.4 a replaced checkpoint lasted for 30 s at most, so that a slow reader could not keep it for ever. At 100,000,000 accounts every executor nearly caught up, lost its checkpoint, and began again.
In the same trial no snapshot had come due, since the interval grew with the state without a limit, so `recover` began at transaction 1.

**Why there was a cap.** No new checkpoint was begun while an old one was kept. So a slow reader would have held up snapshots, and with them the pruning of the log. We removed that rule, and the cap with it.
Now a slow reader costs only disk, and an archive below its reserve drops all pins.

**The options.** A longer cap only moves the size at which it fails. An explicit lease, with messages to take and release it, would need new messages before the switch of formats. A read that renews the pin needs none, and works for 0.4's readers.

**Renewing on each read was not enough.** Reading the code showed two more ways to begin again:

- An executor whose queue is full asks for nothing while it hashes, which for a new shard can take longer than the 5 s of a pin. It now asks once a second, and drops the answer.
- Followers change archives routinely. The next one had pinned nothing, said that the blocks were gone, and was believed. Now a follower first goes back to the archive that last fed it.

An archive also serves blocks that nobody has pinned, if it still has them and they are under an eighth of the state's size. With a checkpoint every few seconds, a short pause would otherwise cost a whole reload.

**Snapshots** are now due after 12,000,000 transactions at most. An auditor's core had followed 35,000 a second, which makes under six minutes of the ten that a recovery has. We did not time one of that length.
