# Stalls of our own

## The problem

After [the leader's packets](the-leaders-packets.md) were cut, elections without a fault still decided the slowest 1%. We put them down to the shared machines, and meant to answer with more patience.
But we had never seen one from beginning to end.

So we built [a trace](../experiments/heirs/README.md). Sequencers, gateways and resolvers put a timestamp on their links every 2 ms, and each logged late messages, long turns, slow syncs and elections.
We merged the logs of all machines into one timeline. The runs below are of `market` at 80,000 a second, on the reference cluster's front with 8 or 16 executors.
Each is single, and [each series](../benchmarks/results/real-machines/README.md) had other machines. None was checked against `replay`.

## What the timeline showed

**Every two seconds, all five sequencers had a turn of 12 to 25 ms.** That was the search for damage, which read a file of 4 MB on the replica's own thread. On our own machine it is too quick to notice.
The followers then found the leader silent, and replaced it.

| on the same machines | elections | p99, ms | longest |
|---|---|---|---|
| as it was, for 25 s | 9 | 48 | 103 |
| with the search switched off, for 15 s | 1 | 30 | 56 |

Another thread now reads the file. The replica's own thread looks at it only if that one saw something amiss. Version 0.2 read on that thread too, but its timeout was longer than the stall.

**Two of the nine votes failed, and cost 40 ms more.** The leader woke between the pre-vote and the vote, and we take it that it sent more entries, as the simulation then does the same. The candidate then lost, but its term had already unseated the leader, and everybody waited out a doubled timeout.
A follower that refuses a vote now stands soon itself, and the loser goes last. In the simulation the worst gap fell from 84 ms to under 20.
We tried the same for a refused pre-vote. That was slower, 192 ms against 154 between distant sites, and showed us why: word that work waits could put an election off, when the patience was as long as the timeout. We mended that instead.

**The resolvers had turns of over 7 ms several times a second.** Those were first touches of huge pages, which a virtual machine's host must fill one small page at a time. Without huge pages there were 8 such turns in 12 s, where there had been 37.
The rest came at 3, 6 and 12 s, as queues doubled. Both are mended.

**Some stalls do come from the host, 100 ms apart.** It stops a machine that has used its share of that period, and the leader's tunnel counts towards the share. We had listed that as a wrong guess, because the scrub hid the period.
Gateways now send a bundle every third of a commit's time, so the leader gets about a third of the packets. With a fixed 1.5 ms the median was no worse than with 0.5 ms, at 10.8 ms against 11.3 and 12.1.

With all of that, two runs of 8 s had no election, a p99 of 18 and 20 ms, and no wait over 37.

## More patience

| | p99 with no fault | each leader paused: longest | the leader stalls a tenth of the time: p99 |
|---|---|---|---|
| four round trips, about 8 ms | 34 | 56 | 27 |
| 16 ms | 37 | 63 | 28 |

That was after the scrub had moved, on noisy machines. More patience gained nothing, so it is unchanged, and the patience that doubles stays an experiment.

We also ran with and without the leader's resigning to a quicker heir. The p99 was 18 and 20 ms with no fault, and 19 and 21 with a stalling leader, which is noise. In both, one election moved the lead off the stalling machine, and the ranking kept it off.
Resigning stays for the leader that is slow but never silent, which only the simulation has shown us.

## A leader that is saturated

At 2,000,000 of `plain` a second the leader sends 200 MB a second, and its machine of two cores is three-quarters busy. Versions 0.1 and 0.2 carried that rate for 4 s, and we did not.
Each stall brought an election, and the heir was sent all that was in flight again.

| `plain`, 1,500,000 and then 2,000,000 | elections | mean commit, ms |
|---|---|---|
| as it was, with admission on and off | 3, 2 | 19, 19 |
| the long timeout alone | 0 | 7 |
| the same without huge pages, and another machine leading | 1 | 34 |

So a leader that replicates over 10 MB a second is given the whole timeout. The close is about 7 MB. A leader's death at such rates costs what it did in version 0.2.

A third of the leader's bytes went to the two resolvers. A leader that sends its followers over 100 MB a second now pushes nothing, and the resolvers turn to a follower, as they already did when cut off from it.

| `plain`, 2,000,000 and then 2,300,000, with admission off | p99, ms |
|---|---|
| the leader pushes | 639, and rising |
| a follower pushes | 109 |

That is one pair of runs. The price is that rules start only after the commit at those rates. At 2,600,000 the leader's machine was full again, at 1.9 of its 2 cores. Its process spends more than half of its time in the kernel, so what is left is the four copies.
More cores for the sequencers would raise the limit, and so would three sequencers instead of five.

## The gap between batches, on one machine

Between machines a commit takes longer than the 2 ms between two batches. On one machine that gap was most of the commit.

| `close` at 80,000 on 16 cores, with the disks in memory | mean commit, ms | sequencers' cores |
|---|---|---|
| a batch every 2 ms | 1.79 | 0.60 |
| the same, with timers finer than a millisecond | 1.74 | 0.66 |
| the same, and entries are pushed at once, as in 0.2 | 1.69, and rules start sooner | 0.69 |
| a batch as soon as the last is committed | 0.59 | 1.03 |
| the same, at least 0.5 ms apart | 0.89 | 0.87 |
| **the same, at least 1 ms apart** (with the finer timers) | 1.12 | 0.78 |

The last costs little, and changes nothing between machines. Finer timers gained nothing, since a busy node is woken by its messages anyway, so they are not in the product.

## The small cluster

Three machines of four cores still miss their p99 of 25 ms at the close. A profile of whole machines showed each about three-quarters busy. Over a third of that was the network's tunnel, and a fifth the gateway.
Long turns were bunched in the same part of each 100 ms, so the host was stopping them too.

| `market` at 80,000, on one set of machines | median, ms | p99 |
|---|---|---|
| as it is, four runs | 28 to 43 | 87 to 146 |
| chunks five times as large, two runs | 47 | 139, 156 |
| that, and a batch every 5 ms, two runs | 29, 49 | 139, 154 |
| that, and brokers send every 5 ms | 22 | 97 |
| as it is, but all brokers share their connections | 13 | 40 |

So the cause is the brokers' own packets, and nothing between the nodes. On another set, version 0.2 refused a third of `close` with own connections, where this one refused a quarter. With shared ones their p99 was 254 ms, with refusals, against 99.
