# Where the time goes

## The question

On one machine of 32 cores, `national`'s burst takes 27 of them, so [every thread waits for a core](the-first-shards-timed.md), and the latency there measures that shortage.
One machine cannot say what the burst's latency is made of when each role has cores of its own, or what fills first at 900,000 a second, which would take 80 cores.

So we ask the reference cluster, at the full size of 200,000,000 accounts:

1. Where does a request's time go at 300,000 a second, and what do the machines do meanwhile?
2. What is the highest rate that the whole venue carries, and what fills first?
3. What does the loss and the return of a node or a site cost there?

The second question is defined on this cluster, and a resolver or a referee needs one of its largest machines for this book.

## The machines

They were shared virtual machines 2 ms apart, with 4 GiB for each core. **Their hosts stole up to half of the time of some,** and their network is a tunnel with one thread on each machine. So single figures are rough.

| | load | gateways | sequencers | resolvers | executors | archives | referee | MinIO |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| machines × cores | 6 × 8 | 6 × 7 | 3 × 4 | 2 × 8 | 8 × 4 | 3 × 8 | 1 × 8 | 1 × 6 |

**This is not quite the reference cluster, because aacc7161 cannot load the book on its 64 executors.** After 415 s the set-up was refused at 27 of its 30 million transactions, as the roots had fallen behind.
An executor that lags by over 32 MiB misses the archive's cache of deltas. Each miss splits a range for all 32 shards in order to serve one, on the archive's own thread.
All three of those threads were full, with six idle cores beside each. The executors had scattered between transactions 6 and 27 million, and the last gained 20,000 a second.

[probe.py](../benchmarks/probe.py) recorded each machine, and [where.py](../benchmarks/where.py) made the table. [The raw results](../benchmarks/results/where/aacc7161.txt) have every run's.
Serial execution of the first 48,582,956 transactions gave the same root, and the same 18,976,756 answers that the load of the burst had been told.

## The table, for aacc7161

**The burst was not carried.** 300,000 a second were offered for a minute, from three machines. None was refused, but 23,580 got no answer in 10 s.

The limit of a request is 3.5 round trips and one sync of the log, which took 0.44 ms. That is one trip between the broker and the gateway, half to the leader, one to a follower, half to the resolver and half back.
Rules can run during the commit, and one transaction executes in microseconds, so those stages count as nothing. For a request, a gateway has *finished* when 99% of its transactions have.

| phase | limit | typical | slowest 1% | half of the machines had finished | 90% | the last | why it was last |
|---|--:|--:|--:|--:|--:|--:|---|
| **a request,** ms | 7.4 | 83 | 5,964 | | | | the load's machines, below |
| from the gateway and back to it | 5.4 | 39 | 183 | 149 | 265 | 265 | waiting for others: it had 0.9 of the median gateway's work |
| `queue` | 0 | 1.0 | 88 | 72 | 128 | 128 | more work: 1.1 times, on a thread that ran 62% of the time |
| `commit` | 4.4 | 9.7 | 45 | 45 | 46 | 46 | all alike: the leader's machine lost 11% to its host |
| `executors` | 0 | 3.1 | 32 | 32 | 41 | 41 | waiting for others |
| `resolver` | 0 | 15 | 95 | 94 | 99 | 99 | all alike: the resolver's one thread |
| `delivery` | 1.0 | 3.6 | 34 | 30 | 49 | 49 | more work: 1.1 times |
| **draining,** s from the burst's end | | | | | | | |
| executed, applied, and on the archives' disks | 0.01 | | | 2 | 2 | 2 | a slower machine: 16 to 22% stolen |
| backed up; hashed | 2, for the seal | | | 3 | 3 | 3 | the same |
| in the store's history | | | | 31 | 31 | 31 | all wait for the one archive that writes it |
| **loading the book,** s | about 10 | | | | | | 500,000,000 balances at 20 ns each, an estimate |
| executed, applied, and on the archives' disks | | | | 168 | 168 | 168 | all wait for the resolver's thread, which ran for 124 s |
| backed up; hashed | | | | 169 | 170 | 170 | the same |
| in the store's history | | | | 191 | 191 | 191 | all wait for one archive |

What the machines did in the burst, from samples of every core and the scheduler's counts for every thread. *Sending* includes the tunnel.

| role | cores each: computing | sending | on disk | idle or stolen | µs a transaction | its busiest thread ran | waited for a core | slept for |
|---|--:|--:|--:|--:|--:|--:|--:|---|
| gateway | 1.9 | 0.7 | 0 | 4.4 | 51 | 65% | 7% | messages 13%, timers 13% |
| sequencer | 0.2 | 0.2 | 0.1 | 3.5 | 4.8 | 47% | 7% | messages 46% |
| resolver | 2.1 | 0.4 | 0 | 5.5 | 17 | **79%** | 6% | its other threads 9%, messages 6% |
| executor | 0.5 | 0.1 | 0 | 3.4 | 16 | 36% | 2% | messages 60% |
| archive | 2.0 | 0.5 | 0.1 | 5.4 | 26 | 65% | 5% | messages 29% |
| referee | 1.2 | 0 | 0 | 6.8 | 4.0 | 46% | 0 | messages 36%, threads 18% |
| MinIO | 2.8 | 0.5 | 0.4 | 2.3 | 13 | 34% | 13% | threads 48% |
| the load | 2.5 | 1.0 | 0 | 4.5 | 36 | 68% | 16% | messages 17% |

While loading, no role but the resolvers and the archives used a whole core. While draining, only the archives, MinIO and the referee did.

### What it says

1. **The machines mostly wait, for one thread.** The resolver's thread takes 2.7 µs a transaction beside five idle cores. The venue confirmed 361,000 a second of 500,000, and 336,000 of 900,000, with that thread 95 to 98% full.
2. **The tail of seconds is in front of the gateways.** A broker's own connections make over one TCP packet for each transaction. The load's machines dropped 590,000 packets before their tunnels, most while a third or more of their time was stolen.
   From five machines the same rate had a median of 48 ms and a p99 of 737, with none missed, and 30 and 69 inside the gateways. On shared connections, without statements or listings, it had 32 and 109, and the gateways took 25 µs and not 54.
3. **Reads cost more than they seem, and turn trouble into collapse.** A hundred statements a second took 2.7 cores of the archives, 3 of MinIO and 200 MB a second, and over half were refused. Feeds were up to 70 s late.

At 200,000 a second, a paused leader, a killed gateway and a killed executor left each second's p99 within 225 ms. **A killed resolver got 977,000 transactions refused, over 20 s.**
The other one's thread was then 93% busy at 130,000 a second, while a gateway sent 22,000 messages a second in place of 1,700. We take those for reads that were sent again because their answers were slow.

## The question again

The resolver now executes on several threads, and alone it takes over 1,000,000 a second. An archive cuts each executor's deltas apart, and feeds are split once.
On one machine the burst still needs 24 of the 32 cores. So we ask the reference cluster, with its 64 executors this time, whether the book loads, and what has taken the place of the resolver's thread.

## The table, for b8e58930

The machines were of the same kinds, but with 64 executors of one core, and five machines made the load. [The raw results](../benchmarks/results/where/b8e58930.txt) have every run.
**These hosts stole more:** 30% from the leader's machine, and 28% from one resolver's. So the two tables are no fair pair. Neither build had link-time optimization across crates, and `cross_check` was on in both.
Serial execution of the first 48,592,826 transactions again gave the same root and answers. The later runs of both clusters, with overload and faults, were not checked.

**The book now loads, and the burst was confirmed in full, with a p99 of 203 ms.** That is 27 times the limit, and just short of *carried*.

| phase | limit | typical | slowest 1% | half of the machines had finished | 90% | the last | why it was last |
|---|--:|--:|--:|--:|--:|--:|---|
| **a request,** ms | 7.6 | 46 | 203 | | | | |
| from the gateway and back to it | 5.6 | 34 | 147 | 145 | 158 | 158 | waiting for others |
| `queue` | 0 | 0.9 | 4.7 | 4.4 | 6.0 | 6.0 | more work, 1.4 times, and a slower machine, with 27% stolen |
| `commit` | 4.6 | 10 | **96** | 96 | 104 | 104 | all alike: the leader lost up to half its time, and there were three elections |
| `executors` | 0 | 8.0 | 48 | 48 | 52 | 52 | all alike: a chunk waits for any executor's host, and the worst stole 54% |
| `resolver` | 0 | 6.4 | 48 | 47 | 49 | 49 | all alike |
| `delivery` | 1.0 | 3.3 | 19 | 19 | 23 | 23 | a slower machine, with 23% stolen |
| **draining,** s from the burst's end | | | | | | | |
| executed, applied, on the archives' disks, backed up | 0.01 | | | 1 | 1 | 1 | within one reading |
| hashed | 2, for the seal | | | 2 | 2 | 2 | waiting for the seal |
| in the store's history | | | | 13 | 16 | 16 | waiting for the archive that writes it |
| **loading the book,** s | about 10 | | | | | | |
| executed, applied, backed up, hashed | | | | 214 | 216 | 216 | all wait for the resolver, whose thread ran for 147 s |
| in the store's history | | | | 220 | 220 | 220 | waiting for one archive |

| role | cores each: computing | sending | on disk | idle or stolen | µs a transaction | its busiest thread ran | waited for a core | slept for |
|---|--:|--:|--:|--:|--:|--:|--:|---|
| gateway | 1.3 | 0.7 | 0 | 5.0 | 40 | 26% | 14% | timers 52%, messages 8% |
| sequencer | 0.2 | 0.2 | 0.1 | 3.6 | 4.4 | 34% | 9% | messages 44%, timers 7% |
| resolver | 2.0 | 0.4 | 0 | 5.6 | 16 | 42% | 13% | timers 32%, its other threads 9% |
| executor | 0.1 | 0.02 | 0 | 0.9 | 23 | 4% | 21% | messages 75% |
| archive | 1.6 | 0.4 | 0.1 | 6.0 | 20 | 39% | 14% | timers 33%, messages 11% |
| referee | 1.1 | 0 | 0 | 6.8 | 3.9 | 37% | 0 | threads 43%, messages 20% |
| MinIO | 1.1 | 0.3 | 0.2 | 4.3 | 5.6 | 8% | 19% | timers 55%, threads 19% |
| the load | 1.2 | 0.8 | 0 | 6.0 | 33 | 45% | 7% | messages 48% |

**No thread of the venue is half busy now, and the time is spent waiting.** The sleeps on timers are the naps that gather work into batches. We could not separate what those cost from what the hosts did.
The tunnel's one thread, at up to 65%, was the busiest on the load's and the gateways' machines. Still, 39% of the statements were refused, and feeds had a p99 of 29 s. Both go through the store or the archives.

### More load

Each run took 10 s, with a fifth of the statements, while the check read the log. So 900,000 a second is **not carried**, and neither is 500,000.

| offered a second | connections | confirmed a second | before, in 10 or 15 s | median in the gateways, ms | of which `resolver` |
|--:|---|--:|--:|--:|--:|
| 500,000 | each broker's own | 421,000 | | 182 | 118 |
| 900,000 | the same | 390,000 | 336,000 | 229 | 132 |
| 900,000 | shared | 522,000 | 361,000, of 500,000 | 90 | 50 |

**The resolver still fills first, but none of its threads is full.** Its own thread ran for 50% of the time, and waited for a core for 16 to 23%. Each of its workers waited about 20%, on machines that were 55% busy and lost 10 to 25% to their hosts.
Its threads take their steps together, so we think that each step waits for whichever of eight cores was just taken away. On a quiet host, with 16 cores, a seventh of the book and no real gateways, it takes 1,030,000 a second.
These machines cannot say how much of the gap is the host's, the eight cores' or the larger book's.

Next in line, with the brokers' own connections, are an archive's own thread at 76 to 88%, and the tunnels at 80%, which drop packets. With shared ones it is the feeds' splitter, at 68%.

### Faults

Each came once. The calm seconds had a p99 of 50 to 180 ms, so smaller effects cannot be seen.

| rate | fault | refused | worst second's p99, ms |
|--:|---|--:|--:|
| 300,000 | an executor is killed, and returns; a gateway is | none | 141; 98 |
| 300,000 | a resolver is killed | none | 159 |
| | it returns, and after 14 s waits rise for four | none | 1,524 |
| 100,000 | the first site is cut off for 10 s, with the far one 30 ms away | none | 504, and the longest wait 3,195 |
| | it returns, and waits stay high for 12 s | none | 5,243 |

A resolver's loss no longer collapses the other. But the one that returned was not ready until the load had ended, 38 s later. **Returns still hurt more than losses,** and we have not traced either.

## What stood in the way then

- **Machines whose hosts steal a third cannot show a p99 of 25 ms.** The next measurement needs cores of its own, and a network that is not a tunnel.
- **A resolver on eight cores** stops at about 500,000 a second here, with half of its machine idle.
- **Statements on S3, and the largest feeds,** are late by seconds at the burst's rate.
- **Loading** takes twenty times its estimate, on the resolver's one thread.

## The whole minute on one machine, for 3dbb7fe2

Runs of 24 s had ended before the phase `close` reaches its costly bond, and whole minutes were refused in part. The question is now what the processor time is spent on, which one machine can answer.
So this is `benchmarks/where.py run` at a seventh, 30,000,000 accounts, on a virtual machine of 32 cores, with the load beside the venue. Nothing was stolen.
Compilers ran during the loading and the draining, so only the burst's rows are fair. [The raw results](../benchmarks/results/where/3dbb7fe2.txt) have all.

**574,479 of 18,000,000 were refused.** A request's limit is 3.5 round trips on loopback and one sync.

| phase, ms | limit | typical | slowest 1% | the first gateway had finished | the last | why it was last |
|---|--:|--:|--:|--:|--:|---|
| **a request** | 0.7 | 48 | refused | | | |
| from the gateway and back to it | 0.7 | 32 | 442 | 432 | 451 | waiting for others |
| `queue` | 0 | 0.4 | 125 | 118 | 130 | the same |
| `commit` | 0.65 | 3.2 | 23 | 22 | 23 | the same |
| `executors` | 0 | 10.5 | 110 | 102 | 117 | the same |
| `resolver` | 0 | 12 | 236 | 234 | 237 | the same |
| `delivery` | 0.03 | 1.8 | 19 | 19 | 19 | the same |

| role | processes | cores each: computing | sending | on disk | µs a transaction | its busiest thread ran | waited for a core | slept for |
|---|--:|--:|--:|--:|--:|--:|--:|---|
| executor | 4 | 1.22 | 0.02 | 0 | 17.1 | 38% | 22% | messages 38% |
| resolver | 2 | 2.28 | 0.11 | 0 | 16.5 | 39% | 27% | timers 24%, threads 10% |
| gateway | 2 | 1.79 | 0.50 | 0 | 15.8 | 47% | 30% | timers 13%, messages 9% |
| archive | 3 | 0.97 | 0.02 | 0.12 | 11.5 | 39% | 16% | threads 44% |
| sequencer | 3 | 0.18 | 0.06 | 0.09 | 3.4 | 32% | 22% | messages 37%, disk 9% |
| referee | 1 | 0.78 | 0 | 0 | 2.7 | 45% | 16% | threads 39% |
| the load | 1 | 2.92 | 0.89 | 0.01 | 13.2 | 36% | 27% | timers 34% |

### What it says

1. **The machine is full, and no thread is.** Every role's thread waits for a core for a fifth to a third of its time. So each role must be given less to do.
2. **Full means 26 cores here.** With 50 to 90 threads runnable, `vmstat` showed 15 to 20% idle throughout. Our guess is a kernel that packs threads onto few virtual cores, as its command line suggests. We left that as it is.
3. **The profile is flat.** Compiled rules take 9 µs, system calls 13 with the load's, the allocator 6.8 and copying 3.4. No function of ours takes 3.
4. **In the costly bond's seconds** the executors went from 5 cores to 8, as no more were to be had, and the resolvers fell from 4.7 to 3.5.

## The same again, for fdedba39

This is the same command after [the work on the burst](carrying-the-minute.md), on a like machine that ran nothing else. Nothing was stolen. **None of 18,000,000 was refused, and the p99 was 205 ms,** with the profiler running.

| phase, ms | limit | typical | slowest 1% | the first gateway had finished | the last | why it was last |
|---|--:|--:|--:|--:|--:|---|
| **a request** | 0.7 | 30 | 205 | | | |
| from the gateway and back to it | 0.7 | 21 | 194 | 190 | 198 | more work: 1.6 times the bytes |
| `queue` | 0 | 0.5 | 30 | 30 | 31 | the same |
| `commit` | 0.66 | 3.9 | **135** | 132 | 137 | the same |
| `executors` | 0 | 2.9 | 35 | 31 | 37 | the same |
| `resolver` | 0 | 9.3 | 98 | 96 | 99 | the same |
| `delivery` | 0.03 | 1.6 | 9.7 | 9.6 | 9.7 | dearer work |

| s | draining, from the burst's end: half had finished | the last | loading the book: half | the last | why it was last |
|---|--:|--:|--:|--:|---|
| executed | 0 | 1 | 39 | 39 | the resolver's thread ran for 64% of the loading |
| applied, on the archives' disks, backed up | 1 | 1 | 40 | 40 | waiting for others |
| hashed | 2 | 3 | 41 | 41 | the same |
| in the store's history | 13 | 13 | 51 | 51 | the same |

| role | processes | cores each: computing | sending | on disk | µs a transaction | its busiest thread ran | waited for a core | slept for |
|---|--:|--:|--:|--:|--:|--:|--:|---|
| gateway | 2 | 1.85 | 0.58 | 0.01 | 16.2 | 56% | 13% | timers 21%, messages 11% |
| executor | 4 | 1.03 | 0.02 | 0 | 14.1 | 33% | 14% | messages 52% |
| archive | 3 | 0.95 | 0.03 | 0.14 | 11.2 | 43% | 11% | threads 39%, disk 6% |
| resolver | 2 | 1.44 | 0.09 | 0.01 | 10.3 | **66%** | 10% | timers 13%, messages 8% |
| referee | 1 | 1.07 | 0 | 0 | 3.6 | 51% | 4% | threads 44% |
| sequencer | 3 | 0.16 | 0.06 | 0.08 | 3.1 | 31% | 16% | messages 39%, disk 11% |
| the load | 1 | 3.04 | 1.00 | 0.01 | 13.5 | 39% | 15% | timers 44% |

The machine was 74% busy, against 80%, and threads waited half as long for cores. The slowest 1% now wait mostly in `commit`. All nodes share one disk, which took 276 MB a second, and we suspect that. It was not traced.
