# The full book under faults

## The question

At `aaf7d2d3`, a book of 200,000,000 accounts lost nothing through power cuts and overload. But it stopped for slow disks and for a refill of all archives, a resolver that reloaded took twice its memory, and one that woke was healthy while far behind.
Those were fixed and tested on one machine, with books a seventh as large or less. The resolver, the executors and the archives have also been made cheaper since.

So we ask: **at 200,000 a second on the full book, does any fault of a minority still stop the venue or get a request refused, and does every answer equal serial execution?**
The faults are slow disks, emptied archives, a paused resolver, a site that is lost and returns, and power cuts.

One machine cannot answer. It lacks the memory for two resolvers, the executors, a referee and a checker of that book, its nodes share one disk, and it cannot drop unsynced writes.
Its resolver also seldom has the free cores on which it decides to split the book. About 160 cores are the least that give each role of three sites its own machines.

## The machines

`national` had 200,000,000 accounts, 3,000 brokers, level 4, TLS, three mirrors and `--publish overflow`. The program was `ae0fb7ef`, built without LTO, and from run 10 it had [the fix below](bugs/gateway-repeats-keep-a-slow-resolver-slow.md). Every host ran `keelhaul machine`.

| | machines | cores each |
|---|--:|--:|
| gateways | 3 in each near site | 5 |
| sequencers, three of them with a ledger | 2, 2 and 1 | 2 or 3 |
| resolvers | 1 in each near site | 8 |
| executors, four on each | 4 in each near site | 4 |
| archives, each with a mirror | 1 in each site | 8 |
| the referee | 1 | 7 |
| MinIO, striped without parity | 4 | 3 |
| the load, and the checker | 5, and 1 | 4, and 8 |

They were shared virtual machines about 3 ms apart, whose network is a tunnel on their own cores. **Their hosts stole up to two thirds of a machine's time until run 10, and much less afterwards.** So the latencies say little, and no two runs compare fairly.
Power cuts dropped the unsynced writes of the sequencers and the ledgers, but not of the archives.

## The runs

Each offered 200,000 a second, with 2,000 reads and 100 feeds. Run 2 never began, through a mistake in its flags.

| run | seconds | faults | refused | in doubt | median, p99 of the confirmed, ms |
|--:|--:|---|--:|--:|---|
| 1 | 50 | none | 0 | 0 | 86, 545 |
| 3 | 150 | all five sequencers' disks at 300 operations a second for 25 s; a resolver paused for 55 s | 0 | 0 | 91, 864 |
| 4 | 130 | the first site cut off for 40 s, while a second archive's disk of 8 GiB filled | 5,529,278 | 0 | 107, 1,810 |
| 5 | 110 | the first site cut off for 40 s | 147,359 | 0 | 151, 2,818 |
| 6 | 130 | power cuts in turn: two sequencers, a resolver, four executors, a gateway, an archive | 4,885,942 | 1,040,971 | 148, 8,585 |
| 7 | 45 | both resolvers paused for 3 s | 501,959 | 0 | 113, 1,294 |
| 8 | 45 | one resolver paused, the other slowed | 783,020 | 0 | 202, 2,277 |
| 9 | 90 | an archive emptied | 0 | 0 | 89, 426 |
| 10 | 100 | a power cut of everything but the store | 5,226,968 | 1,313,847 | 158, 10,420 |
| 11 | 45 | as run 8 | 186,512 | 0 | 61, 3,162 |
| 12 | 130 | as run 6 | 0 | 0 | 46, 239 |
| 13 | 100 | as run 5 | 77,581 | 0 | 57, 1,769 |

**Nothing acknowledged was lost or answered wrongly, and no node ended by itself.** Serial execution of all 242,699,327 transactions gave the same results and the same root, and matched all 211,376,686 answers.
That was `bench --check`, changed to read through all six gateways at once, since a page at a time would have taken hours from this store. It took 36 minutes. The reads' answers were not checked. The machines were held for 204 core-hours.

**The four earlier finds did not return.** Slow disks cost nothing that could be seen. The paused resolver woke 11,000,000 behind, said so, and was healthy 40 s later. No resolver took over 13 GiB. A refill of *all* archives was not tried, as one alone took 88 s from this store, and the brake comes after 80.
Both resolvers split their books by trial hundreds of times, which no run on one machine had made them do.

**Run 6 collapsed,** and [that is fixed](bugs/gateway-repeats-keep-a-slow-resolver-slow.md). Run 12 is the same on calmer hosts, so it does not prove the fix.

**With a site lost, the rush on a costly rule is refused.** It comes in the 46th second of every run. Thirty-two executors ride it out, and sixteen refused for four to six seconds. The loss of the site itself refused nobody, in three runs of three.

**The site's return** refused nobody in run 13. In run 5 the lead went back to a sequencer whose host stole 40%, beside a follower that lost 57%. Commits took 800 ms for six seconds, and 62,000 were refused.
Each returning gateway also refused calls for 20 s, as its port was full of connections that had died in the cut. Clients used the others. It had 20,000 open files, where the manual asks for 57,400.

**After the power cut of everything,** results came 26 s after the start, and refusals ended 20 s later, when the clients' queues had drained.

## Wrong guesses

- Waits of 2 s in run 3 came just as the paused resolver caught up. They were one load machine's, which resent 13,000 packets a second while half its time was stolen.
- Storing fell 40,000,000 behind, and a fifth of the statements were refused, which looked like a fault of the index. The one store machine that took all calls had lost two thirds of its time, and a read of 9 KB took 120 to 270 ms. We stopped the statements from run 5, so **these runs say nothing about statements.**
- Run 4's `storage_full` was right: two archives of three could not store.

## Leads

- Some feeds were 17 to 42 s late after a gateway was lost or cut off, in runs 5, 6, 10, 12 and 13. Without that, their p99 was half a second.
- For 15 s after a resolver's power cut, gateways turned its new process away as a second one of its name. It was loading anyway.
- Without any fault, the ledgers' lead went to the other site and back about once a minute. [That is fixed](bugs/log-lead-goes-back-and-forth-between-sites.md).

## What the fixes since then cost

`benchmarks/targets.py national --seconds 30`, at 300,000 a second on 30,000,000 accounts, ran `ae0fb7ef` and `2c55cfd4` in turn on a machine of 32 cores that ran nothing else. The later one has the checked amounts, the Rust client's new queue and the index's new layout. No run refused anything.

| | µs of the nodes for each transaction | p99, ms | seconds stolen |
|---|---|---|---|
| before | 58.4, 59.7, 59.4 | 44, 46, 45 | 1.5, 14, 2.2 |
| after | 58.3, 58.2, 58.9 | 58, 46, 35 | 39, 3.4, 1.4 |

Only the referee's share rose in every run, from 1.7 to 1.9 µs to 2.3 to 2.6. We did not look for why.
