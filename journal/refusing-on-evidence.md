# Refusing on evidence

**The problem.** [The first admission by measurement](admission-by-measurement.md) refused a request once it had waited 140 ms for a window of 100 ms. On the reference cluster it refused 5.5% to 17% of
`market-heavy` at 130,000 a second, which the same machines carried with admission off.

We gave the gateway's model of the cluster a base wait of 25 ms, a speed that swings by a quarter, and pauses. It then refused 5% of the largest broker's traffic in a run where, with admission off, nothing waited over 105 ms.
Reading the code showed three causes. The window followed the last result alone, so it shrank at each pause. The fair queue leaves all waiting to the largest broker, so one with a quarter of the traffic passed its deadline
when the cluster was only 35 ms beyond the window. And a refused broker was restrained, which got it refused again.

**The design** below [was later changed](late-rather-than-refused.md) in whom it blames. A full window now only decides the order. A request that passes the deadline goes past the window, unless the gateway holds 200 ms more work than the window,
at the best rate that it has reason to believe. The window is the mean rate times 80 ms plus twice the usual wait. That replaced the separate allowances for commits and for elections, but it is not less code.

## What we tried on the way

These are from the model, unless they say otherwise.

| we tried | what happened | now |
|---|---|---|
| one rate, of the last 200 ms, for the window and the evidence | Several pauses in a row halved it, and honest brokers were refused. | The evidence uses the better of that and the rate of 2 s. |
| believing each time that a resolver reports | A pause of an executor is charged to a call. With that the noisy test has refusals. | A sudden rise counts once the next request bears it out. |
| refusing whoever has over an equal share | Honest brokers were refused beside five flooders. | The share is max-min fair. |
| refusing the largest until the rest fit | The rest kept a queue just short of overload, and 14% were late at twice the capacity. | All above the share are refused at once. |
| sparing brokers far smaller than the largest | The same. | |
| sparing brokers who send no more than before | On real processes, honest brokers were refused in one flood of three, with it and without. | It is gone. |
| ordering the queue by all that a broker has waiting | The largest broker was refused under noise. | The order is by what it would have in flight. |
| judging a cold cluster by its first results | On real processes, 205,000 of `plain` were refused at 0.55 of the capacity. | Until results have been late for 200 ms, it is taken to be fast. |
| an opening window two or four times as wide | A flooder's first strike got others refused on a slow cluster. On real processes the machine's noise hid any gain. | It is unchanged. |
| pricing a queue as its requests came | It mended one of the twelve cases of a jump in price that we swept. | It is not in the product. |

## Measurements

None was checked against `replay`.

**On the reference cluster,** in one run each and before the last few rows of the table, `market-heavy` at 130,000 a second from idle had no refusal and a p99 of 61 ms. But those machines had a capacity of 193,000 to 247,000,
so this was an easier case than the one that failed. Offered 340,000 and 500,000 with retries, they confirmed 180,000 to 233,000 in time in each second. The p99 of refusals was 50 ms, but 144 to 210 ms in the first second.
Service was normal after a second.

**On 16 busy cores,** in one run each beside the old design, `market-heavy` at 0.8 of its capacity had no refusal where that had 372, and `random` seed 11 had none where that had 1,685. At 2 and at 10 times the capacity, the worst second
had 1.0 and 1.19 of the capacity in time.

**`random` misses its target.** Of [100 seeds](../benchmarks/results/admission/random-seeds.txt) on a virtual machine, 70 met it, 24 had refusals, and 6 had only a p99 of 209 to 291 ms. The host was short of processors
during the first 34 seeds, which had 14 of those with refusals. A machine that loses a fifth of its speed for a second is overloaded at 0.8: on another busy machine, seed 92 waited 950 ms with admission off.

But that is not all of it. With three other seeds, the first second's p99 was 30 to 132 ms with admission off, and 122 to 280 with it on, though a later comparison on one of them showed no difference beyond the noise. A log of the window showed it opening too slowly after the set-up, so an idle gateway now forgets what it saw.
We ran the other ten seeds with refusals again after that change, on the busy machine. Nine met the target, and seed 72 had 64,249 refused. The weakness that remains is that a cluster shows only the rate that it is offered.
So a slow spell that puts it 300 ms behind, without ever stopping it, looks like overload.

Seed 2, which once never returned, returned in both runs, and we have not found why it did not. We later read every wait in the Rust client and in `bench`, and tried gateways that go silent at each stage. [The feed's](bugs/clients-feed-stands-still-in-silence.md) and [a session's opening](bugs/clients-rust-waits-for-ever-for-a-session.md) had no bound, but neither can hold `bench`, which gives up on answers by itself.
With that seed and each of its four protocols, it returned within 26 s while all gateways, sequencers or resolvers stayed paused, after a pause of its own, and with as few as 8 open files.
A second reading found no wait without a deadline either. One thing is bounded by work and not by the clock: a thread of the load that falls behind still makes and sends all of its schedule, however long a starved or swapping machine takes over that.

## The client on streams

When a stream's first request was refused, the log found all behind it out of order, and the client sent them all again, with whatever had come since. Each answer also searched the whole queue.
Now an overload fails those requests too, if refusals are reported, and an answer takes constant time. These are single runs on 16 busy cores.

| | before | after |
|---|---|---|
| `market-heavy` on streams at eight times the capacity: the p99 of refusals | 1,368 ms | 167 ms |
| the same: refused in the second second after it | 3,640 | none |
| 1,600 streams at 80,000 a second, and both resolvers paused for 0.5 s | 54,481 refused, and no recovery in 4 s | none refused, and normal after a second |

The last row compares with the old admission too. `bench` makes each transaction on a stream a request of its own. At 600,000 of those a second on 1,600 streams, with retries, nothing was in time. We did not
trace whether the load or the gateways ran out of processor.

## Attackers

Five attackers met `market` at 40,000 a second for 6 s, on 16 busy cores with four executors. The table has the worst of the runs since the new design, which were not all of one commit.

| attack | runs | honest transactions refused | p99 of the rest | longest |
|---|---|---|---|---|
| `flood` | 11 | up to 2,375, in 6 runs | 242 ms | not recorded |
| `last-leg` | 3 | none | 264 ms | 322 ms |
| `chain` | 2 | 4,088 in one run | 643 ms | not recorded |
| `decoy` | 2 | none | 430 ms | 541 ms |
| `costly-groups` | 2 | none | 840 ms | 909 ms |

**These all miss the target** of 100 ms and no refusal. One request may take 200 ms, or more if its price was too low, and each gateway lets some through before it knows. Where we logged a flood's refusals, they fell on the two largest honest brokers as it began.
The other design is a smaller limit. With `window_ms = 20`, `last-leg` left the others a p99 of 75 ms. But `chain` then got 14,642 refused, and an honest basket of over 50 ms is too large. So honest brokers keep the larger limit.

**With `vetted_rules` set,** a hostile rule stays within its target of one stall of a second. In one run each, nobody else was refused, and the longest wait was 836 ms under `slowest-rule`, 676 under `sleeper`, 287 under `constant-cost`,
108 under `chain` and 52 under `turncoat`. Without that list the target is missed, [as before](admission-by-measurement.md#a-hostile-rule).

One test of the gateway is still ignored. A broker whose calls turn 5,000 times slower holds up the others for 364 ms, where it allows 300. Those calls are in the log before the first has a result.
To stop them sooner, a gateway would have to hold calls back after 10 ms of silence, which every large basket causes. We did not build that.
