# An heir to the leader

*Real machines later changed three things here: gateways send only word of a late bundle, the sequencers do rank themselves, and the patience is four round trips. [The leader's packets](the-leaders-packets.md) has why.*

## The problem

Version 0.2 gave a leader up after 60 ms of silence. Shared machines stall for 2 to 40 ms at a time, so every such stall of the leader was waited out by all that was in flight, and a leader's death cost over 80 ms.
Each election also doubled the timeout for more than a second. Pausing each new leader once a second therefore cost more each time, until the venue refused work.

A shorter timeout alone had been tried. It cured a stalling leader on one machine, and gave seven elections in 30 s and a worse p99 on the reference cluster.
We read that as two faults. Silence is poor evidence, since an idle leader is silent for a whole heartbeat. And an election was expensive, since the gateways sent their bundles again only once they had heard who won.

## The options

| option | |
|---|---|
| Keep the long timeout. | Measured, as the baseline. |
| Gateways send **every** bundle to every sequencer. A follower that holds a bundle and hears no leader stands for election. | Built and measured. |
| **Gateways do so only for a bundle that is late.** | Built, measured and chosen. |
| QuePaxa or Copilot, which have no single leader in the path. | Not built. In a model of the timing, neither did better than Raft with an heir. |

The two that were built differ in one condition. A commit is *late* once it has taken four mean deviations longer than usual, and at least 3 ms. That is about when the followers' patience ends anyway,
so waiting for it should cost about a millisecond, and it spares the gateways four of five copies.

The *patience* is two round trips to a quorum, and at least 6 ms. That is roughly what an election costs, so waiting that long and then electing loses at most twice what knowing the future would.
Nobody ranks the machines by how quiet they are. The lead moves on at each stall, and so stays longest where there are none.

Only timers changed. Votes, commits and the recovery from old disks are as they were, and [the model](../tests/log-model) already lets an election begin at any moment.
A bundle that a follower has kept is no different from one that the network has delayed.

## On the reference cluster

The machines were unusually noisy: the round trip was over 3 ms, and other tenants took about a core from a load machine and from each resolver. Version 0.2's median at 80,000 a second was 35 ms, where it had been 10 with
shared connections on another day. So **these runs cannot show whether the heir meets any target,** and each is a single run. [The raw figures](../benchmarks/results/heir/reference.txt) are kept.

| `market` at 80,000 a second, in ms | long timeout | every bundle | late bundles |
|---|---|---|---|
| no fault: p99 | 67, and 2,428 refused | 102, and 1,664 refused | 69 |
| the leader stalls a tenth of the time: p99 of each second | 52 to 169 | 45 to 165 | 56 to 177, and 7 refused |
| each leader is paused, five times: p99 of those seconds | 131 to 183 | 75 to 180 | 61 to 155 |

Only the last row shows a difference that is larger than the noise. On `close`, the same five pauses made 0.2 refuse 87,821 of the 280,000 transactions that one load machine sent, and the heir none.
Sending every bundle showed no gain, so we kept the form that sends fewer packets. Even that sent a fifth of its bundles to all, over a run with faults.

**A wrong guess.** We thought that forgetting an election after four timeouts would make faults a second apart independent. But the noise caused elections of its own, two in a row took 1.4 s to forget,
and the next pause came sooner. In one run the pauses cost 77, 113, 170, 297 and 270 ms. An election is now forgotten after two timeouts. That has not run on the reference cluster.

## On one quiet machine

Commit `b9cc9ae` and version 0.2 took turns on one machine of 32 cores, three times, with 300,000 accounts and loads of 4 to 9 s. The new version has this release's other changes too, so **no difference here is the heir's alone.**
It was driven with request ids, and 0.2 with streams. The table gives the range of the three runs, in ms. A transaction is *missed* if it was refused or its outcome stayed unknown, and the new version missed none.
[The raw figures](../benchmarks/results/heir/one-machine.txt) say how they were made. The answers were not checked against `replay`.

| at 80,000 a second, unless it says otherwise | | 0.2 | new |
|---|---|---|---|
| `close`, 40,000 and then 80,000, no fault | p50 | 5.1 to 5.3 | 6.8 to 7.7 |
| | p99 | 13 | 15 to 32 |
| `market`, the same | p50 | about 175,000 of 480,000 missed | 7.7 to 8.4 |
| | p99 | | 20 to 21 |
| `close`, no fault, before the stalls below (six runs) | p99 | 20 to 30 | 19 to 44 |
| `close`, the leader stalls a tenth of the time | p99 | 46 to 49 | 20 to 43 |
| `close`, a gateway stalls a tenth of the time | p99 | 17 to 21 | 28 to 45 |
| `close`, each leader is paused for 0.4 s, six times | longest | 483 to 496 | 36 to 44 |
| `market`, a gateway is paused for 0.3 s | longest | 123,000 to 134,000 of 320,000 missed | 71 to 92 |
| `plain` at 1,500,000, on shared connections | p99 | over 80% missed | 36 to 37 |

**Met.** With each leader paused, nobody waited for more than the 60 ms that we aim for, where 0.2 waited out the pause. The short patience also cost no refusal at 1,500,000 a second. We did not count the elections.

**Missed.** A stalling leader should raise the p99 by at most 1.3 times. That held in two runs of three, and in one of those only because the calm p99 was 44 ms. A paused gateway costs more than 60 ms in every run.
Version 0.2 is no baseline for that row, since it misses as large a share of `market` without a fault. The p99 without a fault is over its target of 15 ms in every run, on both workloads.

**Worse than 0.2.** On `close` without a fault, the median is about 2 ms longer and the p99 is longer too; 0.2 meets that target. A stalling gateway raises the p99 by 1.4 to 1.8 times, and 0.2's not at all,
so these runs show no gain from [sending a late request through a second gateway](a-late-request-goes-twice.md) when stalls are short. We have not found out which change costs this time.

## What it replaced

Gateways no longer pace the bundles that they send again. The heir appends what it holds in the order of arrival, which puts the oldest work of all gateways first. A bundle that overtakes another now waits in the same inbox,
where it used to be dropped. Taking the pacing out showed that it had a second job: after a long outage it also spread the requests that had never been sent, and without it one gateway's youngest
stood before another's oldest. Bundling now does that alone.

Two mechanisms that we hoped to delete are still there. A gateway that is cut from the leader alone still needs a relay, because the leader is not silent then. And a leader whose links are slow but steady is never silent either,
so its followers still time their pings. Those pings now also give the round trip for the patience.

## A late executor

A chunk that is overdue goes to another executor, which costs another round trip. We also built the alternative: if execution waits for a small chunk that is a round trip late, the resolver runs it itself.
In the simulation that takes at least 3 ms off the longest wait when an executor stalls. On the reference cluster the p99 of `close` was 103 ms with it and 78 without, which is noise.
With no gain to show, it stays in [experiments/](../experiments/heirs/README.md).
