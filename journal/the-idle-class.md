# Background work in the idle class

**The problem.** On cores that the main job keeps three-quarters busy, the p99 of some seconds was three to eight times that of the others. Those were the seconds in which history, the posters or a checkpoint ran.
A profile over time showed that they took up to three of eight cores although only two had been idle, and the gateways and executors lost the difference. They already had [a niceness of 10](background-work.md#a-priority-in-place-of-pacing).

Niceness divides one core, but does not decide where a thread wakes. A core with a nice thread on it looks busy, so we think that the short-lived threads of the main job crowd on the others. A core that runs only `SCHED_IDLE` counts as free.

All figures are for `market` with each broker's own connections and 300,000 accounts, in runs of 13 or 14 s that took turns. The cluster and the load shared eight cores of a virtual machine whose speed varied by up to 1.7 times.
None was checked against `replay`, and none is from separate machines. [The raw results](../benchmarks/results/front/reads-and-short-cores.txt) have every second.

## The options

We first set the policies from outside, at 80,000 a second, with the files in memory.

| background threads run at | p99 of two runs, ms |
|---|---|
| niceness 10 | 24, 81 |
| niceness 19, and `SCHED_BATCH` | 48, 68 |
| niceness 10, `SCHED_BATCH` and slices of 20 ms | 59, 84 |
| **`SCHED_IDLE`** | 18, 28 |

We had turned that class down before, because it starves on full cores and a thread cannot leave it. But it can, if the process is root's or its `RLIMIT_NICE` allows the niceness, as with `LimitNICE=+10` in the unit.

| when a thread leaves the class | beside 24 busy loops, the time that six killed nodes took to die |
|---|---|
| It is never in it. | 0.1 to 0.3 s |
| [It has starved for 100 ms.](../experiments/idle-class/README.md) | 0.3 to **29 s** |
| **The main job has left under an eighth of the cores for 250 ms.** | 0.1 to 1.4 s |

A killed thread must run to exit, and nothing is left then to take it out of the class. So [the better rule](../experiments/idle-class/by-spare-cores.patch) looks at the cores, and not at each thread. It is also the shorter one.

**The class lowers a thread's priority at the disk too,** which we saw only when tests beside a busy disk had dozens of such threads waiting for it. The patch sets that priority apart.

## The result

The machine was slow by then, so that 40,000 a second took the five cores that 80,000 had taken.

| p99, ms | before | after |
|---|---|---|
| files in memory | 75, 70, 36 | 34, 34, 25 |
| files on the disk | 103, 139 | 21, 40 |

The medians stayed between 5 and 7 ms. The nodes took up to 0.2 of a core more, most of it in the archives, and we did not find why.

**It does nothing for cores that are full,** by design. At 50,000 to 80,000 a second on that slow machine both builds had a p99 of hundreds of milliseconds, and either could have refusals. Runs on four cores with a busy disk were too noisy to tell the builds apart.
Another program that runs at a low priority in the nodes' own group of the scheduler counts as spare time, and could starve them. [The brake](background-work.md#the-brake) still bounds that.

## Why it is not in the product

On [two clusters of three separate machines](../benchmarks/results/real-machines/21-idle-class.txt), with four cores each, it gained nothing. That build still had the lower priority at the disk, and in one run its storing fell 12 s behind.

| p99 at 80,000 a second, in ms | niceness | the idle class |
|---|---|---|
| `close`, on shared connections | 59, 59 | 73, 48 |
| `market` | 76, 57 | 108, 49 |

We take it that those machines' hosts stop them for using their share, whichever thread has used it. The class also makes a killed node slower to die, and needs a privilege.
So we kept niceness. A venue on few cores of its own may find the patch worth trying. [It was taken in later](less-for-the-archives.md#waiting-out-a-burst), for nodes that share a machine with the main job.

## Where the rest of the time goes

**Builds without link-time optimization overstate the cost.** `lto = "off"` also stops inlining within a crate. At 80,000 a second such a build took 5.85 to 5.9 cores, and the release build 5.2 to 5.4 in the same minutes. Over the following minutes it took 4.9 to 5.5, against T11a's 5.

Of 5.2 cores, the executors took 1.9, three quarters of it in the rules' own code. The gateways took 1.2, the resolvers 0.7, the archives 0.6, the sequencers 0.4, and the posters 0.1.
A third of a gateway's time is the kernel's, and a tenth each the HTTP/2 library's and our scheduler's. We found no large work that is done twice, and made nothing cheaper.
