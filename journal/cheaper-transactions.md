# Following the bottleneck, outside the resolver

*The pacing of checkpoints and of history has been [replaced by a low priority](background-work.md).*

**The problem.** On the reference cluster, version 0.2 confirmed less than 0.1 had (1,300,000 a second of `plain` against 1,630,000), and every role spent more
processor time on a transaction. The small cluster did not carry the close. We suspected the code: decoding twice, allocation, checksums.

**That was the wrong guess.** `perf` on eight virtual machines showed flat profiles, with no function of ours above a tenth of a gateway's or a sequencer's time. At 1,500,000 a second
the gateways took 1,200 ns a transaction, where their 16 cores allow 3,000 at the target, and the leader 290 ns, which falls to 120 at 3,000,000. What held the rate down was waiting.
[Overload](retired/overload-by-littles-law.md#a-collapse-and-its-causes) has the worst of it, and this entry the rest.

**All figures from these machines are noisy.** The time that a machine of 8 cores lost to other tenants (*steal*, in `/proc/stat`) went from nothing to 4 cores within an hour,
and nearly the same program then peaked at 4,000,000 and at 1,500,000. So we trust mechanisms that we could see alone, more than differences between runs.

## What was changed

| what we saw | the change | what it gave |
|---|---|---|
| An archive had one reply of 3 MiB on its way at a time, which is about 3,000,000 transactions a second. Above that it fell behind, until the resolvers' buffers were full and they stopped. | [Four full replies](../crates/roles/resolver/src/block_buffer.rs) may be on their way. | At 3,300,000 a second and more, the resolvers sent 159 bytes a transaction, which is all three copies, where it had been 46 to 84. |
| A sequencer's thread stood still about three times a second, for 8 ms on average, clearing a huge page for its cache. The first touch of 2 MiB took 4.1 to 4.7 ms as one page, and 0.8 to 1.1 ms as 512. | [No huge pages](../crates/server/node/src/process/kernel.rs) in gateways, sequencers and archives. | `perf sched` no longer shows those stops. |
| On shared cores, a thread that woke waited for the rest of an executor's slice. | Gateways, sequencers and resolvers ask for slices of 0.3 ms. | A sequencer's time in the run queue fell from 0.12 of a core to 0.04, in one pair of runs, of which the second had lower priorities for background work too. With the row above, the small cluster's p99 was 52 and 34 ms against 110 and 71. |
| All archives begin a checkpoint at the same seal. Beside syncs of 4 MiB, a log's fsync had a p99 of 6.2 and 2.5 ms on two machines, and beside 512 KiB 4.5 and 1.7. | Checkpoints are spread out unless they are behind, and syncs are of 1 MiB. | The compactor takes a tenth of a core at the close, in place of bursts on a whole one. |
| Writing history took 0.7 to 0.9 of a core of four. Its niceness did nothing, as Linux shares the cores equally among services first. | It rests two thirds of the time, until it is 4,000,000 transactions behind. | A third of a core for the writer, and as much for the merger. |
| A fifth of the load's time went to raising numbers to powers. | The same draws, with one power in place of three. | See the table of costs. |

## What did not help

- **No huge pages in the resolver.** Clearing them is two fifths of its I/O thread in the first second of a burst, so it looked promising, and on the noisy machines it seemed free.
  On one quiet machine of 32 cores, three runs each in turn, it lost: `chain` 3,710,000 to 3,990,000 a second against 4,520,000 to 4,790,000, and `plain` 2,540,000 to 2,760,000 against 2,730,000 to 4,100,000.
  Huge pages for the state alone would be best, and need an allocation of its own. Version 0.3 [comes close without one](what-stopped-the-resolver.md).
- **Bundles every 2 ms, not 0.5.** A quarter fewer messages, a tenth less processor time in the gateways, and longer waits in both runs.
- **No I/O threads, and fewer threads in a gateway,** on four cores. It saved about 0.15 of a core in all, and the waits were better in one run and worse in the other.
- **`SCHED_IDLE` for background work** has the same fault as niceness, and a thread cannot leave it again to catch up.
- **Cheaper handling of each request** was not built. At 80,000 a second a request holds 1.5 transactions, and the gateways spend 14,000 ns on each transaction. But a third of that is the kernel's,
  and most of the rest seems to be the cold caches of a thread that wakes a thousand times a second: in full requests the same code takes 1,000 ns.

## The cost of a transaction

Nanoseconds of processor time, and bytes sent, for each transaction that was executed, summed over a role's nodes, as `benchmarks/cost-by-role.py` of 998d44d5 counts them. Each column is one run. The eight machines had
three gateways beside three archives and three of the five sequencers, two resolvers, 12 executors and one machine for the load. The resolver's own gain is from [its engine](retired/parallel-execution.md).

| | `plain`, 4,000,000 offered: before | after | the small cluster, `close` at 80,000: before | after |
|---|---|---|---|---|
| confirmed in time | 2,363,000 | 3,240,000 | all | all |
| load | 1,119 | 906 | 5,045 | 6,561 |
| gateways | 1,027; 19 bytes | 1,054; 23 | 14,128; 76 | 15,896; 65 |
| sequencers | 538; 104 | 568; 124 | 7,012; 261 | 7,483; 237 |
| resolvers | 4,308; 116 | 2,212; 159 | 11,607; 272 | 12,003; 275 |
| executors | 841; 0 | 1,239; 0 | 25,545; 63 | 28,215; 63 |
| archives | 2,090; 52 | 1,445; 41 | 24,527; 49 | 15,512; 47 |

**Gateways and sequencers are no cheaper than they were.** Resolvers send more and executors do more because the archives now keep up. Part of the archives' saving is work put off until after the run.

## What is missed

**The highest rate.** All of 3,500,000 a second was confirmed in time in two runs of 3 s, and about 4,000,000 under overload, but the archives were falling behind then. Since they keep up, it has been 3,000,000 to 3,400,000.
The resolvers' own threads were then 95% busy, and the machine that had the leader, a gateway and an archive kept its network's thread waiting for a core, so that a commit took 45 ms. The disks take about 350 MB a second,
and at 4,000,000 a second an archive and a sequencer together would write about 300. `close` stops near 500,000 here for want of executors, as its rules alone take 20,000 ns a transaction.

**The small cluster** now carries the close, but not within 30 ms. We held each machine's nodes to four of its eight cores, so the virtual network's threads, which take 0.6 to 0.9 of a core more, were not counted against them.
With two executors on each machine, the p99 was 22, 32, 32, 38, 45, 70, 86 and 96 ms in eight runs of 12 to 22 s, at three commits and some with the trials above. The best had little steal, and the worst had 2.4 cores of it on one machine.
Where there is little, the slow transactions spend 8 to 12 ms with the executors, whose rules take 1.7 of the twelve cores and which share those with everything else.

A machine was lost four times, twice cut off and twice by its power. The longest wait just then was 197 and about 90 ms for the leader's machine, and 155 and about 90 for a resolver's. But two machines have too little to spare:
they used 3 to 4.2 cores each, and with 2 to 3 cores of steal, later seconds had waits of 250 to 340 ms, and once 9,254 refusals. **So [the target](retired/performance-of-0.2.md#the-targets) is missed twice:** the p99 is over 30 ms, and the loss of a machine can cost over 200.
