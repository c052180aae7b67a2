# Faster failover

*There were two attempts. The sections up to [the reference cluster](#on-the-reference-cluster) are the first, which missed its targets. [The second](#tracing-a-failover) replaced several of its mechanisms, and [its results](#where-the-second-attempt-ended) come last. [An heir to the leader](an-heir-to-the-leader.md) has since replaced its paced replay.*

## The problem

The promise is 200 ms for each transaction. In the first version, losing the leader cost 224 to 268 ms, losing a site 293 to 418, and its return 475 to 586.

## Where it was measured

The roles of the reference cluster were folded onto five virtual machines, 2 to 3 ms apart. Each of two sites had one machine of 8 cores with two
sequencers, six executors and a ledger, and one with two gateways, a resolver, an archive and a poster. A third had a sequencer, an archive and a ledger on 4 cores.
The load was `close` at 80,000 a second. The machines are noisy: with no fault, the longest wait of a second was often 30 to 70 ms. These runs were not checked against `replay`, and
the first version was not run beside them. Faults were signals, routes that drop packets, and partitions of the network. There were three runs, on new machines each time, and
[the raw figures](../benchmarks/results/failover/README.md) are kept.

## A shorter timeout

A follower gives the leader up after 60 ms, with a heartbeat every 10, where it was 100 and 20. `leader_silence_seconds` shows how much room that leaves. On three followers in the first run,
3 of 92,751 gaps between the leader's messages were over 50 ms. A new leader also takes proposals before its first entry is committed, and every follower tells the gateways of it.

## A sequencer that wakes from a pause

The first run on real machines paused the leader for 2 s, twice. Losing it cost 155 and 142 ms. Its *return* cost 618 ms the first time, and
1,885 refusals the second. The logs showed four elections in 0.4 s: whoever led fell silent within 100 ms. A follower's return did the same.

A replica that wakes has some two hundred heartbeats to answer. For every answer, the Raft library takes up probing again, and a probe carried as
many entries as fit in a message. So the leader spent its turn encoding the same 512 KiB over and over, overflowed the link's queue, lost appends,
and began again. The simulation gives a turn no cost and a link no limit, so no test of waits could see it. Counting bytes does:
`a_follower_that_wakes_is_sent_what_it_missed_about_once` saw 17,857,095 bytes sent for 84,080 missed.

Now a follower answers only the last of a turn's heartbeats, a probe holds one entry, at most four large appends are in flight, and a turn reads at
most 2 MiB for followers. The first version had the same flaw, which may be why a site's return cost it more than the site's loss.

## The resends after a failover caused the next

In the second run, losing the leader's site cost half a second and 30,889 refusals, and with sites 20 ms apart the venue took eight seconds to settle. The logs showed three leaders in 0.6 s.
Our reading, which we did not prove, is this. A new leader is sent all that piled up, its heartbeats wait behind that, and it is replaced. Meanwhile gateways resend again, and clients
move from one gateway to the other with all that they have in flight: one gateway held 135,809 transactions, more than had been made since the fault.

Now every election doubles the timeouts for a while, where the first three were free. A gateway gives what it resent time to travel, and a stream that has moved stays for 300 ms.
The three went in together, so we cannot say which did most.

## Syncing beside the leader's thread

The leader spends a third or more of its time in fsync, and takes in nothing meanwhile. We were sure that a second thread would help, and that batches could then be 0.5 ms apart.
We built it, and it was in the program for the second and third runs. Only then did we run it against the old way: three venues on the same machines, in turn, for 5 s each.

| p50 and p99 in ms | first pass | second | third |
|---|---|---|---|
| beside the thread, 0.5 ms | 17.9, 78 | 16.8, 37 | 13.3, 58 |
| on the thread, 0.5 ms | 22.5, some refused | 12.1, 31 | 9.9, 30 |
| **on the thread, 2 ms** | 13.2, some refused | 12.4, 24 | 11.4, 26 |

The first pass was each venue's first load at this rate. The order was always the same, and so the comparison is weak, but it shows no gain, and we went back to the simpler design. ([A fuller form](#the-leaders-disk-again) won later.) A likely cause is that a leader
that waits for its disk makes larger batches, and on these machines every packet is costly. A lone proposal never waits for the gap. [The loser](../experiments/leader-sync/README.md) is kept.

## What came of it

From the third run, at commit `048c334`, unless a row says otherwise. That commit still synced beside the thread.

| fault | longest wait | target |
|---|---|---|
| the leader paused, 10 times; its return | 123 to 174 ms; 70 | 150: **missed** in 3 |
| the leader killed, 10 times; its return | 125 to 182; 255 once, else 118 | 150: **missed** in 6 |
| a gateway paused or killed, twice each | 67 | 100 |
| a resolver paused, twice | 84 and 118 | 100: **missed** once |
| the leader's machine cut from those of the gateways and resolvers, twice | 100 | 200 |
| the leader's machine cut from the other sequencers, twice | 181 | 200 |
| sites close together: the leader's lost; its return | 201; 136 | 200: **missed** |
| sites close together: the other lost; its return and the next seconds | 281; 120 | 200: **missed** |
| sites 20 ms apart, no fault (second run, brokers' windows off) | p50 29, p99 41 | p99 55 |
| sites 20 ms apart: one without the leader lost, and back | 86 | 300 |
| sites 20 ms apart: the leader's lost | 528, and 12,577 refused | 300: **missed** |
| 1% of packets lost, for 20 s (first and second runs) | 145 and 109 | 150 |

None was refused but where it says so. In 80 s of 20 faults of the leader, and the few around them, there was at most one election more than the faults needed. But other runs, with sequencers beside
archives on 4 cores, saw needless elections at a step from idle to 80,000, and no run of 30 minutes was made. When the distance between sites grew one link at a time, the leader was found slow and resigned.

The election itself ends 60 to 85 ms after the fault. Most of the rest is working off what piled up, which takes about as long again.

**Every cut, on processes.** `benchmarks/faults.py --rate 10000 PROGRAM cuts` made 294 cuts, with two whole clusters on each of two machines of 8 cores. The median of their longest waits was 54 ms, and 288 stayed within 200.
Four of the other six cut links that carry nothing, such as between two gateways, so those were the crowded machines; two of them had 130 and 198 refusals. The last two may be real: 481 ms for a
gateway that could not send to any sequencer, and 232 for a resolver cut from all executors.

**The small cluster** of [three machines](../deploy/small.txt), which [has improved since](cheaper-transactions.md#what-is-missed), did not carry `close` at 80,000 a second. It ran out of cores at 77,000 on one set of machines and 58,000 on another; about a fifth of them went to the virtual network.
At 40,000 its p99 was 42 and 37 ms, against a target of 30. Killing every process of the leader's machine at that rate cost 215 ms and 1,564 refusals. It carries 80,000 plain transfers with a p99 of 17 ms, which
[the comparison with Aeron Cluster](../experiments/aeron/README.md) has.

## On the reference cluster

[On the full cluster](first-reference-run.md#failures), the leader's loss cost 211 to 340 ms, and once 17,411 refusals. Each election was over in
60 to 110 ms, but the slowest bundles were committed only after 150 to 270. So most of the time goes to a new leader of two cores working off what piled up.

The logs showed two things that made it worse. In two of five failovers, the new leader resigned within 0.4 s because its followers found it slow, and its successor resigned too. And the refusals were all
of the venue's own trades, for its share of execution. So we had a follower excuse a new leader's first second, and made the venue's window ten times as wide. Both changes have since been replaced. The same faults then cost 118 to 207 ms in four
cases, and about 370 ms with 420 refusals in the fifth. That is one run before and one after, with both changes together, so it is weak evidence, and neither change had a test of its own.

## Tracing a failover

The second attempt began with what the first had skipped: all nodes' logs round a fault, merged on one time line. It had eight virtual machines of 8 cores, 2 ms apart. Three ran a gateway,
a sequencer, an archive and a ledger on one disk, two a resolver, two a sequencer and six executors, and one the load, which was `close` at 80,000 a second.
One of the first three was much noisier than the rest. Unless it says otherwise, each figure is from one run, with brokers' windows set wide, because those were being redesigned at the same time.

A leader's loss cost 114 to 228 ms in ten faults, and 5,751 refusals in an eleventh. The election was over at 68 to 73 ms. But the oldest bundles were committed only at 130 to 157, and were then executed within 50 more.
So the guess had been right, that the time goes to the pile, but its size was not the cause: 6,000 transactions are little work. **The pile travelled as one lump.** Each gateway sent all of its part at once,
the leader made one batch of it all, and so the oldest transaction waited for the youngest on every link, in every fsync and on the executors.

| option | |
|---|---|
| A shorter timeout. | It would save 20 ms at most. The machines stall for 60 ms now and then as it is. Not tried. |
| The likely successor keeps the copies that it is asked to relay, and appends them when elected. | It saves one round trip, and the lump is still a lump. Not built. |
| The leader sorts what arrives by age. | It must wait for every gateway's pile first, and compare their clocks. Not built. |
| **Each gateway replays its pile with the original spacing, four times as fast.** | All gateways learn of the leader at the same moment, so their bundles interleave by age with no coordination. |

With the replay, and with huge pages off, which had stalled the sequencers too, eight faults cost 90 to 124 ms. It also replaced the estimate of how long a resend takes on the wire. It had three faults of its own, and each now has a test.

- It replayed pauses too. A gateway that had been cut off for a second made new clients wait 360 ms behind its old pile. A cap on the replay's length broke the order in a long outage, which an old test saw. Now long pauses are cut out.
- That gateway also sat out a timeout that had grown to 640 ms, while telling clients that it was connected. It now sends nothing while it has no way to a leader, and starts afresh when it has.
- On a network that swaps messages, only the first piece of each replay got through, since the leader takes no bundle after a gap. In the gateway's model, 73,204 of 80,000 ended unknown. So a hedge for bundles older than 100 ms goes in one piece.

## The leader's disk, again

That run had a needless election: the noisy machine's fsyncs took 5 to 10 ms, and its followers found it slow. In another, all three shared disks stalled for 148 ms.
[The first try](#syncing-beside-the-leaders-thread) at a second thread had moved only the fsync there, and changed the gap between batches with it. Now *every* change to the leader's files is queued: writes, new files, pruning
and metadata. The queue is a `Disk`, so the log's code and its argument about torn writes are as they were. A slow disk then needs no detector.

Each of the five sequencers led for 5 s, and was then paused. `write_behind_bytes_max = 0` is the old way.

| | p50 of the run | p99 of the median quiet second | the five faults |
|---|---|---|---|
| on the thread | 16.0 ms | 30 ms | 97, 115, 106, 103, 170 ms |
| **behind it** | 14.0 | 23 | 106, 94, 90, 94, 97 |

The first attempt had excused a new leader's first second from the followers' complaints. With the replay there is no such second, but under overload any leader was still found slow, two or three times in 5 s.
So the excuse is gone, and followers take off the leader's round trip the time that its appends would need at 40 MB a second. **That has a cost:** at 80,000 a second it is about 8 ms, and so a leader on the noisy machine
is now left in place. In one run of 25 s that meant a median of 22 ms.

## Losing a gateway, and a site

A paused gateway cost 147 and 155 ms, of which 50 to 60 were spent in the broker's window at the next gateway. With the windows wide it cost 96. The client now leaves after 25 ms of silence, where it was 40.
A false alarm costs a resend, and some lookups of repeats.

With sites 20 ms apart, losing the leader's cost 754 ms and 2,650 refusals. With all of the above it cost 324 and 352. The time line showed three more causes.

| what was seen | why | now |
|---|---|---|
| The first commit came 111 ms after the election. | One round trip went to probing where the followers' logs end. The rest, by our reading, went to one large append crossing a TCP connection that had been idle. | A vote says where its log ends, and appends go in pieces of 16 KiB. The first commit comes after 27 to 46 ms. |
| The first results came 135 ms after that commit. | The pile overflowed to the lost site's executors, which count as alive for 380 ms. We infer this from the code and the cure. | Another site's executor gets work only if it was heard in the last 50 ms. The first results take about 65. |
| With sites 2 ms apart, a few waited 223 ms, and the rest 131. | Those were repeats, whose results come from an archive. It waited 150 ms for the lost resolver's blocks. | It waits four times as long as its last blocks took, and at least 30 ms. |

That left 285 and 305 ms. Of those, 45 are the ordinary wait of what was in flight, and 115 the election, with its timeout and two round trips. Most of the rest is six executors working off 20,000 transactions.
Asking for pre-votes before the timeout ends would save one round trip more, and was not tried.

## Lost packets

With 1% of packets lost, three of 27 seconds had waits of 126 to 242 ms, and followers heard nothing from the leader for 60 ms eight times. Linux waits at least 200 ms to repeat a packet that no later one has shown to be lost.
Since 6.15 a socket may ask for less, and links between nodes now ask for 20. In the first run afterwards, no follower missed the leader, and there was no election. **But that run missed the target of 150 ms.** The machines were far noisier by then, and one stall cost
172 ms and 2,056 refusals, because a little-used gateway took its own low rate for the cluster's capacity. The other seconds stayed within 126 ms.
A second run, at commit `8a9945e` with the brokers' new windows, had none over 93 ms in 32 s, and no refusal or election.

## Where the second attempt ended

These are single runs at commit `f071305` with every default, unless a row says otherwise. Other tenants were then taking 2 to 4 cores of several machines, and seconds without a fault had waits of up to 90 ms.
[The raw figures](../benchmarks/results/failover/README.md) are kept.

| fault | before | now | target |
|---|---|---|---|
| the leader paused or killed, 14 times | 114 to 228 ms, and once refusals | 97 to 133 | 150 |
| the leader cut off, 6 times | 218, 220 | 100 to 156 | 150: **missed** once |
| 20 faults of other roles, with the old windows | a gateway 155 | 17 within 100. A gateway killed 107, a resolver's restart 106, and a gateway cut from all nodes but not from its clients 203 | 100: **missed** in 3 |
| 17 cuts from a whole role | | 15 within 200. A gateway that hears no resolver 230, and a resolver that hears no executor 205 | 200: **missed** in 2 |
| sites 2 ms apart: the leader's lost, twice; the others | 479; 75 | 183, 193; 64, 77 | 200 |
| sites 20 ms apart: the leader's lost, twice (`dacf9a4`, wide windows) | 754 and refusals | 305, 285. Without a fault, the p99 of a second was 34 to 42 once warm | 300: **missed** once |

On the same machines, version 0.1 took 206, 205 and 158 ms for a leader paused, killed and cut off, once each, and 134 for a paused gateway.

None of the runs under *now* refused anything. The gateway's wait for a sequencer's answer went from 56 to 36 ms after the third row's run, and its three cuts from the sequencers then cost at most 165.

**Needless elections.** The two runs before the change of the leader's disk had one each under load. About seven minutes of load since had one, when the leader's whole machine stood still for over 100 ms. The terms of the last runs of the leader and of the links were mostly not kept, and those are not counted. `plain` offered at 3,000,000 a second,
which was overload, had none in 9 s. Three early runs also had one during the set-up, when the leader's machine fell silent both ways. No run was long enough to judge a target of 30 minutes.

**Not traced:** the two cuts that missed. A restarted resolver took 11 s to serve, of which 2.5 went to loading a checkpoint that was superseded meanwhile. No client waits for that.
