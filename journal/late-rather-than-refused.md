# Late rather than refused

**The problem.** [The last design](refusing-on-evidence.md) refused somebody in 24 of 100 random honest markets, at 0.8 of their capacity. Those runs could not be repeated,
so we built each suspected cause into the gateway's model of the cluster, and ran it with admission on and off. Each row is a test that the last design fails.

| cause | what the model showed | now |
|---|---|---|
| A slow spell leaves the cluster as far behind as overload does. | Half a second at a fifth of the speed got 9,768 of one broker's transactions refused. | A broker that sends no more than it did while the venue was calm is not to blame. |
| A pause of a machine is charged to a call, which raises that broker's prices. | A basket was `too_large` after some slow calls, and one pause of 600 ms barred a broker's calls for a minute. | Time limits a request only after one has really taken 200 ms, and bars calls only after 1.2 s. |
| The fair queue leaves all waiting to the largest broker and to baskets. | They were late where, with admission off, nobody was. | After 60 ms requests go in the order of their arrival. |
| The window followed a mean rate, and so opened slowly. | When a gateway's traffic multiplied after a stall, waits were 117 ms, against 44 with admission off. | A prompt result opens it at once, and they are 63 ms. |
| A broker that is new to a gateway is guessed to be costly. | 190 brokers who moved waited 71 ms on an idle cluster. | Its first 32 calls are priced like the market's. |
| A large honest broker has more than a max-min share. | When a flood began, 50,310 of its transactions were refused. | Blame goes by the excess over what is usual, from the largest down. |

The model also showed a cold cluster being taken for an overloaded one, though no wait reached 190 ms. So nobody is now refused until some request has really waited 200 ms, unless the backlog is twice the limit.
[Brokers' shares](../docs/operators/overload.md) has the whole design. **It is not simpler than the last:** admission grew by about 140 lines and three constants.

## What we tried on the way

| we tried | what happened |
|---|---|
| no memory of brokers: overload is holding more than the cluster does in the age of the oldest request, plus a margin | This is the simplest design, and it bears most slow spells. But it also bears a standing queue of any length, and at twice the capacity whole seconds had nothing in time. |
| comparing prices, and not counts, with what is usual | It passed in the model. On real processes a slow spell raised the prices, and 41,085 were refused. |
| a price from the last 256 calls, whatever the backlog | On real processes one pause then made a backlog look too large, and 14,401 were refused. The mean now covers as many calls as the broker has under way. No test of the model fails without that. |
| replacing the window's gradual loss of trust by whether the last result was late | A gateway with little traffic closed its window while another was flooded, and refused honest brokers. |
| sending suspects last before they are refused | A cold start slowed them down until the suspicion came true. |
| less tolerance after a first refusal | No test needed it, so it is gone. |
| renewing a restraint whenever its broker sends a group that is too slow | A review showed that this could last for ever, as only a result lowers a price. The renewals now end after 20 s. |

## Measurements

These are from 16 cores of one virtual machine, with four executors and 300,000 accounts. They are single runs of 3 to 6 s, and none was checked against `replay`.

**A slow spell.** The resolvers and executors were stopped for three fifths of the time during 0.7 s, under `random` seed 71 at 100,000 a second. Nothing was refused in two runs, and the longest wait was 549 ms.
On a busier machine the last design refused 122,968, and with admission off the longest wait was 659 ms.

**`random`.** Five fresh seeds met the target with the final code, and five of six with the commit before. The sixth, seed 201, had 41,464 refused in its first second, once a request had waited 275 ms.
In three more runs it had no refusal, and a p99 of 163 to 233 ms. With admission off its p99 was 80 to 279 ms in three runs. Seed 72 had no refusal in three runs, and a p99 of 139 to 231 ms, against 157 to 181 with admission off.
On both seeds the slowest requests spent about 100 ms at the resolver.

**So the first second remains weak.** A gateway then has no calm to compare with, and a cold cluster at 0.4 of its speed looks just like twice its capacity, which must be refused within that second.
Brokers who move to another gateway have no history there either.

**Overload.** At 2 and at 10 times the capacity of `market-heavy`, in sessions and with retries, the worst second had 0.98 and 1.11 of the capacity in time, in the worse of two runs. The p99 of refusals was at most 184 ms.

## Patience when the market opens

The seeds above ran with the load and every node on one machine. [On separate machines](../benchmarks/results/real-machines/17-random-seeds.txt), 22 of 23 met the target.
The other had 46,185 refused in its first second, and version 0.1 refused 37,954 of the same market. So we tried two ways of being more patient for two seconds after a quiet spell, in the gateway's model.

| | as it is | wait 500 ms, in a fair queue | [wait 500 ms, in order of arrival](../experiments/patient-opening/README.md) |
|---|---|---|---|
| an opening at a twentieth of the speed | refuses if it lasts 200 ms | refuses if it lasts 240 ms | bears 300 ms |
| an opening at three to four tenths of it | refuses if it lasts 360 ms | refuses if it lasts 640 ms | bears 600 ms |
| twice the capacity: the part of it that is in time, in the first second | at least 0.9 | 0.57 | 0.41, and 0.88 in the second |
| the slowest refusal then | at most 200 ms | 442 ms | 400 ms |
| a flood in those two seconds: the others' longest wait | at most 300 ms | 161 ms | 635 ms |

We had expected the fair queue to give both. But it leaves all the waiting to the largest broker, whose requests then reach any limit almost as soon as before.
The last column works, at the cost of every overload and every flood that begins with the market. It would only turn a refusal into a late result, in an opening that is slow.
So we looked for [why openings are slow](../benchmarks/results/real-machines/19-first-second.txt) instead. A cluster that runs far below its speed for the first 200 ms still refuses.

## Attackers

Five attackers met `market` at 40,000 a second for 5 s. The target is no refusal, a p99 of 100 ms and no wait over 300.

| attack | honest refusals | p50 | p99 | longest | p99 in earlier runs of this design | p99 if large requests wait |
|---|---|---|---|---|---|---|
| `flood` | none | 8 ms | 81 ms | 116 ms | 100 to 289 ms | not run |
| `last-leg` | none | 54 ms | 91 ms | 142 ms | 133 to 150 ms | 126 ms |
| `chain` | none | 20 ms | 537 ms | 602 ms | 614 to 795 ms | 477 ms |
| `decoy` | none | 52 ms | 483 ms | 537 ms | 342 to 713 ms | 259 ms |
| `costly-groups` | none | 5 ms | 737 ms | 795 ms | 573 to 1,049 ms | 598 ms |

While the design was being built, `chain` got honest transactions refused in one run, and `costly-groups` in two. **The last three attacks miss the target.** In each, the first request of about 2,000 calls goes through each gateway,
and takes 300 ms or more. No gateway can tell it from an honest basket, and a request must lie in one stretch of the log.

The last column is [the other design](../experiments/holding-back/README.md), in which a large request first waits 40 ms, in case its sender shows itself. It still misses, as the other requests take longer than that to arrive,
and it would delay every large honest basket. So it is not in the product.

Two weaknesses are known from the model. Brokers who keep the cluster up to a quarter of a second behind are never refused, and the others then wait as long. And five new brokers who send many small requests,
each 60 times slower than the guess, stalled the venue for 1.8 s, or for over 4 s if it was otherwise idle. The last design also stalled for 1.7 s in the first case.

## A broker whose calls turn slow

One test is still ignored. A broker sends 4,000 calls a second, which suddenly take 5 ms each. That puts 20 ms of work in the log in each millisecond, until the gateway learns of it. The others wait 359 ms, where the test allows 300.

Holding a broker's calls back after 5 ms of silence passes the test, but only because the model's round trip is about 1 ms. With the log 9 ms away, which is nearer to real machines, the others wait 315 ms, against 519 without it.
A quiet honest broker then waits 16 ms in place of 12, as its every silence is longer than 5 ms. A gateway cannot react sooner than in a round trip, so only a limit on every honest broker's calls in flight would meet the test.
