# When to send work twice

## The problem

On 64 executors, version 0.1 carried 400,000 a second of `heavy`, and version 0.2 only 350,000 of it. With 32 stand-in executors the loss was about 8%,
of which needless hedging explained a third. One core runs the rule as fast in both versions (6,272 and 6,210 a second, one run each), so the loss lay in dispatching.

## The cause

We ran [64 stand-in executors](../experiments/stand-in-executors/README.md) on 16 cores of a busy machine, 2 ms apart, with 30,000 transactions in flight.
*Waste* below is the work that the executors did beyond what the resolver used.

| one run of 4 s each, of the same dispatcher | chunks that the second resolver sent | hedges | waste | useful cores |
|---|---|---|---|---|
| the lead changed once | 33 | 9 | 0.5% | 60.2 |
| it changed 27 times | 983 | 4 | 3.5% | 58.1 |
| the first 2 s of a load, when it changed 26 times | 922 | 192 | 12.1% | 52.8 |

(The second row's resolver already left hedges to the leader, which changed nothing else.) So most of the waste was not hedges. It came with changes of the lead, which version 0.1 did not have.
We did not run version 0.1 with stand-ins, so this accounts for a loss of that size without proving that it is the whole of it.

A log of every chunk and claim showed why. A resolver took the lead when it had heard no claim for 6 or 9 ms. With the executors saturated, that is an ordinary pause. The new leader
then filled every executor that seemed to have room, with chunks of up to 20 ms, within a round trip. The old one did the same, and neither had heard of the other yet.
Each such change ran about 70 chunks twice. That is up to 20 ms of the whole cluster's time, and it made other chunks late, which were then hedged.

## The options

Each resolver was stopped for 2 to 40 ms about every 0.4 s, to provoke the fault. These are single runs of 5 s, in one series.

| | waste | useful cores |
|---|---|---|
| as it was | 11.1% | 54.3 |
| **Work that may be running already is put off, by up to 30 ms, while no executor is idle or the other resolver's claims keep coming** | 3.4% | 57.2 |
| **that, and a new leader sends only small chunks for 6 ms** | 1.3% | 56.7 |
| that, and after a stall a resolver reads for 2 ms before it sends | 3.2% | 58.4 |
| all three | 0.8% | 56.6 |

## The choice

The first is built in, as [`put_off`](../crates/roles/resolver/src/dispatch/mod.rs). It covers hedges, the gaps between the other resolver's chunks, and taking the lead.
The sender of a chunk now puts its hedge off [only while other work waits](the-first-second.md#near-the-executors-capacity).

We left the small chunks out at first, since they did not raise the rate there. But with `market-heavy` and only 15,000 in flight the executors are often idle, so nothing is put off. On a very busy machine the lead then changed
over ten times a second. In three alternating pairs of runs the waste was 24 to 34% without small chunks, and 4 to 7% with them. The useful cores rose from between 33 and 38 to between 37 and 44, though one pair went the other way.
So they are built in too. That came after the other figures below. Reading before sending showed no clear gain, and is left out.

With an idle executor and a silent leader nothing is put off, so a failure at the close costs what it did. With every executor busy, one costs up to 30 ms more.

With no resolver stopped, `heavy` kept 60.4 of the 64 cores useful in the best run and 56.3 in the worst, after its first 2 s. The stand-ins' own stalls take 1.3. A market of compiled rules, whose calls differ
widely in cost, went from 54.3 to 57.8 and 59.4. With admission on, 270,000 a second of `heavy`, which is 57 cores, was carried with a p99 of 136 ms.

On the reference cluster, in one run of 4 s, 305,000 a second of `heavy` were confirmed of 340,000 offered. The executors used 57 cores, other tenants took 3, and there were 12 hedges.
Version 0.1 has not been measured beside it, nor one core on that day's machines. `market-heavy` kept only 48 cores busy, with 15,000 in flight.

## Fewer claims

A chunk cost four messages: itself, a claim, and its traces to each resolver. The claim went out before the work began. Now an executor that can start at once on a chunk of about 2 ms or less
sends none, as the traces say the same soon enough. At 80,000 a second of `market` on four executors, 2 ms apart, they sent 34 and 36 messages for 1,000 transactions, where they had sent 43 and 39.
The waits could not be told apart on that busy machine.

## Wrong guesses

- **That the second resolver's hedges were the trouble.** Leaving hedges to the leader, and nothing else, left the waste at 3.5% and 8.9%.
- **That decoding every transaction twice made the resolvers costly at the close.** It is now done once, but all decoding was about 0.4 µs of 17. Nearly half of their time at that rate is the kernel's, mostly for
  waking the socket thread and the role's own for each message.
