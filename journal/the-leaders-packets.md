# The leader's packets, and who should lead

*[A later trace](stalls-of-our-own.md) found that most of the elections which remain here were our own doing, and that the host does throttle. The load also handicapped version 0.2 in these runs, by sending each transaction as a request of its own.*

## The problem

With [an heir](an-heir-to-the-leader.md), the slowest 1% on real machines waited longer than in version 0.2: 85 ms against 54 to 60. The sequencers held one or two elections a second with no fault.
A commit took 9 to 10 ms on average, where its two round trips and its fsync explain five. A bare TCP echo between two of the machines had a p99 of 2 to 14 ms, so every hop and every wake-up has a tail of its own.

All figures are of `close` at 80,000 a second with each broker's own connections, on the reference cluster's front with 8 executors, in runs of 7 to 10 s. Each file of [the raw results](../benchmarks/results/real-machines/README.md) has
other machines, so only the rows of one table can be compared.

## Fewer packets

The leader pushed new entries to the resolvers in every turn of its loop, which is thousands of times a second, but replicated them only every 2 ms. We made it do both together.

| two runs each | mean commit, ms | p99, ms | elections in 10 s |
|---|---|---|---|
| a push in every turn | 9.3, 7.5 | 90, 67 | 15, 19 |
| the same, with a patience of 15 ms | 8.3, 7.5 | 91, 120 | 13, 11 |
| the same, and a resolver runs late chunks itself | 7.3, 9.0 | 97, 110 | 5, 24 |
| **a push with each batch,** and a patience of 15 ms | 5.9, 5.5 | 67, 32 | 2, 0 |
| version 0.2, one run | 10.3 | 61 | 0 |

So the leader's own traffic was what made its machine stall. The price is that an entry's rules start about a millisecond later, which shows on one machine, where a commit is quick.
A trace of every message then showed that each heartbeat cost four messages, since its answer brings an empty append. A follower that is acknowledging entries now gets none. We did not measure that alone.

## A cheaper complaint

A gateway sent late bundles to all five sequencers, so that the heir would have them. In one run it sent 44,344 such copies in 10 s, about as many as there were bundles. Most commits are only late, and the copies came just when the network was busy.

| each leader is paused for 0.4 s, five times | the longest wait in those seconds, ms |
|---|---|
| late bundles go to all; patience 6 ms | 65 to 93 |
| the same with 15 ms, while the load's machine was short of time | 101 to 146 |
| **only word of them goes;** patience 15 ms | 62 to 100 |
| nothing goes, and the plain timeout is 28 ms | 75 to 115 |
| version 0.2 | 111,815 refused |

Having the bundles in hand gained nothing that we could see, so only the word goes. In one traced failover the silence took 15 ms and both votes 6. The first commit came 10 ms after that, and the executors needed about 10 more for the pile.
So a change of leader costs more than the two round trips that we had assumed, and the patience is now four.

## Who should lead

Followers took turns. In one run an election moved the lead from a machine that lost 1% of a core to other tenants to one that lost 48%. The detector of slow leaders could not see such a machine, as it went by a median.

Now each sequencer has a [score](../crates/platform/replicated-log/src/ranking.rs), which is the mean time in which a quorum answers its pings. The best follower stands first, and a leader that is clearly worse resigns.
That replaced the detector, and passed all its tests unchanged. The ranking was in every row above but 0.2's, so **we have no measurement of it alone.** On the reference cluster a leader that stalled for a tenth of the time gave a p99 of 41 ms, against 94 in 0.2.

Its first pings were evenly spaced. A test showed that they fell into step with regular stalls, because a stall puts off the next ping, so the gaps are now random.

## What is left

Elections without a fault still decide the p99. On the reference cluster, six runs had from 0 to 13 of them in 16 s. The run with 13 had a p99 of 96 ms, and the others had 19 to 28.
We built [a patience that doubles](../experiments/heirs/README.md) whenever the replaced leader turns out to be well. Its one run had one election and a p99 of 20 ms, which the noise could explain. It also gives up the quick answer to repeated short stalls,
which a test pins. So it stays an experiment, and is the first thing to measure next.

We did not build followers that tell the resolvers directly what they have synced. It saves one trip of the commit, but the rules' trip to an executor and back takes about as long as the commit does, so we expect half a millisecond.

## Wrong guesses

- **The host throttles a machine that uses all its cores.** The stalls had no period, and sequencers of four cores did little better than those of two.
- **The disks are slow.** An fsync took 0.6 to 1.4 ms on average.
- **The executors make the tail.** They did on one crowded machine. On real ones, `plain` had a p99 of 50 ms, and its slow transactions spent 27 ms in the commit.

## A bug on the way

The new timers made one seed of the log's storms fail. A restarted replica had taken the best log of a census for its target. That log ended in uncommitted entries, and its disk was then emptied. The replica waited for those entries for ever,
and a cold start waited for it. Nothing was lost. A later census in which no log reaches that target now drops it.
