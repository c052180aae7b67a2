# What the burst waits for: surges of rules, and cores that look busy

## The problem

On one machine the burst's median was 35 to 144 ms, though no thread was full, and the slowest requests sat in the stage `executors`. We had blamed hashing, history and statements.

We switched one running venue between settings every 5 s, at 300,000 a second of `national` on 30,000,000 accounts, and traced the kernel's scheduler. None of these runs was checked against serial execution.
Two virtual machines of 32 cores were used. The *shared* one had its compilers stopped, but up to two cores of other work. The *quiet* one ran nothing else, and had slower cores and a build without link-time optimization across crates.

**Beside running compilers such a trial shows nothing.** The venue got 16 cores, and six policies were alike within the noise.

## A calm second

On the shared machine, aaf7d2d3 had a median of 15 to 18 ms, and its seconds a p99 of 23 to 48. It used 22 cores with its load, and nine were idle.

| mean, ms | `queue` | `commit` | `executors` | `resolver` | `delivery` | outside the gateway |
|---|--:|--:|--:|--:|--:|--:|
| | 0.4 | 2.6 | 4.0 | 2.9 | 1.1 | about 5 |

- `executors` is all the time in which the resolver's thread has committed work and cannot go on. With a split book that includes waiting for its own workers.
- A chunk of 1.3 ms of rules came back after 5 to 6 ms. It stayed 2.3 at each of its two executors, and the rest went on the resolver's turns, its naps, and waiting for the slower of the two.
- Only a tenth of the chunks left before their entry was committed, as that stops while 2,000 transactions wait. At 100,000 a second 96% did, and came back in 0.9 ms.
- **Threads waited for a core while eight were idle.** A wake-up took 35 µs at the median, and 0.7 to 2.4 ms at the p99. An executor's helpers waited 1.2 cores for the 2.0 that they ran, most often behind each other.
  We take it that the kernel looks at few cores when most are busy. This one is also set to pack a virtual machine's cores. We changed neither, so that is a guess.

## The surges

Both runs of over 30 s refused 78,000 to 100,000 transactions in the same second, the 32nd. The cause is in the workload. In a `close`, 27% of the traffic buys one bond for 250,000 transactions, which is 0.83 s, and a fifth of the bonds have a rule.
These are the ones in the first minute of the book of seed 1. The cores are for two runs of each call, at about 10,000 instructions a microsecond.

| from transaction | instructions a call | more cores for 0.83 s | |
|--:|--:|--:|---|
| 0, in the warm-up | 47,000 | 1 | |
| 6,750,000 | 36,000 | 1 | |
| 9,750,000 | 395,000 | 6.5 | The executors took 5.5 s more, which agrees. |
| 12,750,000 | 147,000 | 2.4 | |
| 15,750,000 | 1,899,000 | **24 to 31** | computed, and not run |

Each is 1.4% of the minute, so **the worst surge alone sets the minute's p99.** It needs about 50 cores in all. With `cross_check`, this book cannot have a p99 of 25 ms on 32 cores, whatever the threads do. A run of under 28 s meets neither large surge, and says nothing of that.

## What was tried

[A patch](../experiments/scheduling/probes.patch) to 41169387 repeats the surge of 395,000 instructions every 5 s, and has the settings below. The threads were changed from outside, as [before](cores-for-background-work.md).
Each row is six turns on the quiet machine, in a random order in each of six runs. The figures are medians of those, but for the sum of refusals. A backlog passes to the next turn, the referee comes and goes, and the host stole up to 2.5 cores in the first run. **Rows within a half of each other are not told apart.**

| | a calm second's median, ms | its p99 | the surge's median | refused, thousands |
|---|--:|--:|--:|--:|
| as built: two chunks for an executor | 57 | 89 | 315 | 934 |
| **four chunks** | 39 | 66 | 200 | 635 |
| up to six, if they are full and it would run out of work | 62 | 110 | 310 | 1,083 |
| *the rest are on top of that last row* | | | | |
| chunks leave early while up to 10,000 wait | 41 | 67 | 276 | 813 |
| the catalog is written between passes | 44 | 70 | 242 | 913 |
| a helper is woken for twice as much work | 44 | 103 | 337 | 1,317 |
| helpers at niceness 5 | 58 | 95 | 297 | 911 |
| a node's busy threads never share a core | 42 | 78 | 203 | 546 |
| all that no payment waits for at niceness 19 | 38 | 75 | 218 | 689 |
| the same at niceness 10, on the last quarter | 37 | 67 | 234 | 680 |
| **background threads and the referee in the idle class** | 25 | 42 | 198 | 577 |
| the same with all of the archives | 26 | 43 | 170 | 422 |

On the shared machine, with its quicker cores, two chunks refused 76,000, 43,000 and 122,000 in three surges, the last beside compilers. Four chunks refused none in one, and neither did chunks of four times the size in seven. With the idle class too, the surge's median was 35 ms.

**An executor of four threads or more now has four chunks.** The old limit was made for one core, which needs 10 to 20 ms for the largest chunk. Four executors that each run half of all chunks then had only 360,000,000 instructions in flight, and the surge needs that back every 9 ms.
We first built the row with six, which needs no word from the executor. It failed, we think because an executor that waits for cores seems slow, and so seldom seems about to run out.

**The idle class was the largest and steadiest gain, for the third time:** four of the five calm seconds that we saw singly had a p99 of 37 to 43 ms. A core that runs a nice thread looks taken, and the referee's seven keep most of the last quarter so while they use under one core.
It is not in 0.6, since it needs a thread that watches the cores, and the result came too late to test that. [The patch](../experiments/idle-class/README.md) is ready to try.

## The executors' 12 to 13 µs

Nothing was saved. Of a profile's 12.9, the rules' own code took 7.2 and hashing 1.4. With hardly any helpers the executors took a sixth less in one turn, but then they cannot meet a surge.
Writing a delta's prices to the catalog stops the node's thread for 3 ms at the p99, behind a helper that has lost its core, but that is only 2% of its time.

## `storm` and the decoy, with four chunks

In turn with 998d44d5 on the shared machine, by `benchmarks/steps.py` with 300,000 accounts and 1,000 in flight, for 3 or 4 s each:

| | 998d44d5 | with four chunks |
|---|---|---|
| `storm`, a second | 15,885; 12,772; 15,366; 13,655; 17,294 | 13,484; 10,917; 5,320; 14,652; 13,539 |
| the others' p99 under `decoy`, ms | 17,862 were refused | 510; 80 |

In the run of 5,320 the resolvers' threads ran half as long as in the rest. Without it, **`storm` is about an eighth slower,** though one pair says otherwise. A build from before this change was 14% slower in one pair, and aaf7d2d3 gave 14,378 and 14,213.
We did not find why. The code that looks ahead is unchanged, and in both builds the resolver's thread is full, three quarters of it with the chain's own rules.

## What stands in the way

- **The rules of the worst surge,** which need more cores than the machine has. Executors belong on machines of their own.
- **Wake-ups.** The last two rows and the one that keeps threads apart attack different waits, and were not tried together in a surge.
- In a surge the quiet machine still refused under every setting.
