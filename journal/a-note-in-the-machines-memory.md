# A note in the machine's memory

**This was built in `6fc9d1a3`, and undone.** An independent test, by a model, had B run on another machine for a while and then start on its first. Its note there still matched its old disk, so B and C went on unasked, and the final height fell from 7 to 1.
One machine did the same once an older release, which leaves the note alone, had run in between. A note shows only what the last process *that kept it* did. The model and 161 faults under load had found nothing. The rest of this page is the design as it was.

**Problem.** C is silent but not yet excused, and B restarts beside A. B's disk may be an old copy, so B and C might hide a commit, and [the log waited](bugs/log-majority-waits-for-the-third.md) though a majority was up.
[No protocol among disks and processes](restarting-without-trusting-the-disk.md#what-cannot-be-done) can go on. It takes a memory that a copy of the disk does not carry.

| option | verdict |
|---|---|
| A mark of a clean stop that names the life, checked by the peer that ran on | It does nothing for a killed process, and it forks once it is itself a way to join. B joins A by its mark and commits. A copy with that mark then joins C, which knows of no later life. |
| The resolvers' word for the silent replica | The ledgers have none. And C may yet deliver a commit that no resolver has seen, so they would have to fence terms. |
| Each term recorded in the store | No election while the store is away, which breaks another promise. |
| The boot's id, with the files' inodes and times | A file system that is rolled back keeps them all. |
| **A note in `/dev/shm`** | It outlives a process, and no disk holds it. A reboot loses it, which is safe. |

Only the last was built. The others were weighed by reasoning.

## The rule

After each sync, and before it sends any promise, a replica notes its life, the lives that it knows of, its term and its last synced entry. A new process whose disk holds all of that **continues the same life**.

To its peers that is a pause, which the log already survives. So no message changes, and older releases need know nothing. If a successor has joined on another machine, the continued life is outlived as a paused process would be, and recovers as a new one.
We first meant to begin a new life, and have the peer say which one came before it. After two restarts in a row, that answer hides a successor.

A continued life still tries the usual recovery first. Only after five election timeouts beside peers that are at work, and that make a quorum with it, does it start without the silent ones. That counts as a cold start, so a sequencer hears its witnesses.
Safety needs neither wait. Two continued lives could also go on with nobody at work, but so could two machines that an operator had long since replaced, so that still needs `resume`.

A replaced machine whose process is started again without a reboot now counts as one that still runs. Its folder had to be emptied before, too.

## Checks

[The model](../tests/log-model/src/recovery.rs) lets a continued life join at any moment, and forks in 16 steps if an old disk may do so (`ContinuesOnAnOldDisk`). Every check with a fixed roster holds, also with twins, and so do those after a suspension (31 million states), an excuse (57 million) and the first step back (108 million). The later checks of the roster were not run to their end.
The simulated disk keeps the note through a restart or a restore, and loses it with its power, so the storms and the simulation use it.

On real processes, with one sequencer and one ledger stopped by a signal, the others were restarted ten times under load, by SIGKILL and SIGTERM in turn. Payments went on 0.3 to 0.6 s after each. A copy of the folder from the same life waited for the third.

## Cost

One write of about 100 bytes to memory for each batch, and a file of 4 KiB for each replica. The next node that starts deletes such a file if nobody holds it and it is a day old.
