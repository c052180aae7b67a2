# Waking from a pause

A node that is paused costs little, as others do its work. But two kinds of node did harm in the moment when they woke.

## A gateway

**The problem.** In the independent check on separate machines, one copy of a request among 4,553,193 was refused as `overloaded`, just after its gateway had been paused. Another gateway had long answered it.
But `overloaded` tells an honest broker to send less, where it should use another gateway.

It took three changes, as we mended the first before anybody had reproduced it. The checker then paused gateways 45 times in each run, for 2 to 4 s, on one busy machine.

| change | copies refused as `overloaded` | what we had missed |
|---|---|---|
| What times out in admission's queue during a stall is `unavailable`. | 4, at 40,000 a second | That run never reached this path. The port sheds late requests before admission sees them. |
| A stall does not count towards the port's deadline. | 8, and 1,184 at 80,000 a second | What piles up in the sockets takes longer than the deadline to read. |
| What the port sheds within 5 s of a standstill is `unavailable`. | none at 80,000 a second, and 14 `unavailable` | |

So the last change serves nobody more. It tells the truth about why a request is refused, however slow the machine is. The port cannot tell a pause from an idle spell, so the gateway's own turns say it.

Our first version of the second change began the deadline again after a stall. A container that is throttled ten times a second would then never have shed anything. The clock now only stops.

## A resolver

**The problem.** On the reference cluster, a resolver's pause of a second cost at most 29 ms, but its waking cost 81. An earlier run had 82 in the same place. Version 0.2 had 28.

A resolver wakes believing that it is level. It sends chunks that the other resolver has long had run, asks the leader for all that it missed, and sends the gateways every result again.
The slowest requests of such seconds were held up in `executors`, in `commit` or in `delivery`, which fits all three.

We paused the two resolvers in turn, eight times in each run, under `close` at 80,000 a second on one machine. The table has the longest wait in the seconds of waking, from [these runs](../benchmarks/results/resolvers/waking.txt).
In the upper four rows all nodes shared 16 cores, and in the lower four they had cores of their own.

| | wakings | median, ms | longest, ms |
|---|---|---|---|
| as it was | 24 | 25 | 63 |
| no chunks for 30 ms | 16 | 21.5 | 37 |
| no entries for 30 ms | 16 | 21 | 36 |
| version 0.2 | 16 | 14.5 | 163 |
| as it was | 16 | 25 | 71 |
| **both, and no results while far behind** | 16 | 18.5 | 32 |
| the same, and replies of 256 KiB between the resolvers | 16 | 21.5 | 36 |
| version 0.2 | 24 | 16 | 51 |

**Wrong guesses.** We first blamed the stale chunks alone, but the executors' counters showed no extra work. We then blamed the leader's burst alone, as it fell silent for 15 ms at many wakings. Each change alone took the median from 25 ms to about 21, which is little more than the runs differ.

We kept the three together, and not the smaller replies, which would slow the catching up between distant sites. [The test](../crates/roles/resolver/tests/engine/failover.rs) fails without the changes to entries and results. None fails without the wait before chunks.

**What is left.** None of this has been measured on separate machines. The sequencers still hold an election at about every second waking on one machine, and we have not found why. A resolver that was cut off, and not paused,
does not listen first, and one such return cost 153 ms. If both resolvers were paused, the wait is 30 ms longer.

## What it cost in code

None of these changes replaced anything. The port, the gateway's API and the resolver now each notice a pause for themselves, from 50, 500 and 200 ms on, beside admission's own measure of a stall. We tuned none of those times.
A simpler design would have the runtime notice a pause once, and tell them all. We have not tried it.
