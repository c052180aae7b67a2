# A cold start waits for the store or the base ledger (no fix found)

**Found by** the independent check of the promises, by a model. A venue should come back by itself after every node is killed, and trade while the store alone or the base ledger alone is away.

Both cases below were settled by reasoning. Each has two runs that no node can tell apart, of which one must be refused.

## Over 2 minutes down, with the store away

1. All nodes stop for an hour, and start with right clocks.
2. All nodes stop for a second, and start with clocks that their shared time server has put an hour ahead.

After a reboot, the disks, the clocks and the messages are the same in both. To serve in the first is to stamp the false time in the second, and [that cannot be undone](../../docs/operators/starting.md#if-a-wrong-time-was-believed): keys stay expired, and valid ids get `expired`.

| idea | why not |
|---|---|
| Go on from the saved time | In the first run, keys that expired during the stop work again, and right ids are too far ahead to be taken. |
| Ask the base ledger | It stopped too, and its clocks are the venue's. |
| Believe the brokers' ids | One broker could then set the time. |
| The machine's uptime, if the boot's id is unchanged | It is sound, but only where no machine rebooted. It was not built: archives that restarted must read the store before any cold start, since it alone shows that the disks were not all put back. So it would help only if the sequencers' processes alone had stopped. |

## A cold start with the base ledger away

1. All nodes stop, and start on their true disks.
2. The venue trades and anchors more. All nodes stop, and the disks and the store are put back to the state of the first run.

Only the ledger differs, and it is away. To serve in the first is to [give out numbers twice](gateway-serves-a-restored-venue-unchecked.md) in the second.
[The note in the machine's memory](../a-note-in-the-machines-memory.md) seemed to tell them apart if no machine rebooted, but proved unsound, and is undone.

In both cases the venue waits, says why, and goes on by itself when the store or the ledger returns.
