# The last run of version 0.2 on the reference cluster

[Performance](retired/performance-of-0.2.md) has the figures. This entry says how far they can be trusted, what we know of each miss, and what we would try next.

## The slowest 1% wait for the leader's machine

Version 0.1 put its slow seconds down to the machines, and never showed it. Now each gateway logs the stages of its slowest request in every second, if that took over 20 ms.

| run of T1 and T2 | such requests | those that spent longest in `commit` | their median time in `commit`; with the executors; in the resolver |
|---|---|---|---|
| 1 | 513 | 483 | 28.9; 0; 0.9 ms |
| 2 | 197 | 173 | 21.9; 0; 1.2 ms |
| 3 | 266 | 239 | 19.7; 2.6; 1.6 ms |

So execution is no longer where the slow ones wait. A new venue tends to elect its first sequencer, and the six runs of both versions all had that leader. Over the whole series, its machine lost 22% as much time
to other tenants as it used, by `/proc/stat`. The other four lost 2%, 29%, 5% and 1%. Two other runs happened to have a quiet leader:

| the leader's machine lost | run | p50 | p99 |
|---|---|---|---|
| 22% | T1 at 80,000 a second, three times | 9.5 to 10.2 ms | 30 to 35 ms |
| 2% | 30 s with 1% of all packets lost | 9.2 | 22.3 |
| 1% | 71 s with 17 faults of other nodes | 8.4 | 20.0 |

That is a correlation in a few runs, with the lost time read only once. One short run moved the leader twice on purpose, and half contradicts it. Under the first leader the p99 of a second was 15 to 39 ms,
and under the quiet one that followed it was no better, at 20 to 46. But under the one that lost 29%, the median doubled to between 16 and 23 ms, and the followers left it in place. We report T1 as missed, since a venue on such machines would see this.
Nor does it explain why version 0.1 had a slightly better p99 with the same leader, when on a quiet machine its p99 is twice ours.

Followers already depose a leader that is slow, but they [allow it about 8 ms](faster-failover.md#the-leaders-disk-again) at this rate. Moving the leadership to the sequencer with the best *tail* is the next thing to try.

## What the other misses have in common

**A sudden step is refused for a second or two.** `heavy` at 340,000 a second had 259,000, 296,000, 340,000 and 340,000 in time, and `flat` at 1,500,000 had 742,000, 1,298,000 and then all.
We shortened the queue in a surge [to keep overload from collapsing](retired/overload-by-littles-law.md#a-collapse-and-its-causes), and we take this to be the price. It weighs heavily in runs of 4 s.
But it is not the whole cause. `close` and `plain` also fell short after a good first second, and at 400,000 no second of `heavy` was whole, while version 0.1 carried it all. We did not trace those.

**The collapse is not cured.** On a quiet machine, at about 2.4 times the highest rate, one run of three confirmed 86,000 a second in time, with results after 5 s.
No run on the reference cluster did that, at up to 2.3 times.

**Sites 20 ms apart** had a median of 41 ms and a p99 of 71, where eight machines had shown a p99 of 34 to 42. The leadership went to the far site when the near one was lost, and had not come back
19 s after its return. The median was 48 ms meanwhile, and so the second loss of that site cost no election.

**Needless elections.** In each case the followers found the leader slow: once at a step to 2,000,000 a second, once during the attacks, and twice among the faults of sites. None came in the runs of T1 and T2,
or in 30 minutes on the small cluster. The one during the attacks and those among the sites refused nothing.

## What disturbed the runs

- By a mistake in our timetable, 32 executors' machines ran `keelhaul one-core` for a few seconds during the second run of T1, and all logs were copied off in that minute too. We kept the run. The figures of one core are from a later run, on idle machines.
- The replay of one run went on at low priority on the second machine of the load, during later runs.
- The attackers shared a machine with the honest load.
- Cuts were routes that drop packets. For a cut of one way, TCP soon stops the other way too.

## Wrong guesses

- **That eight machines predict 85.** They were too gloomy about failover and most attacks, and too hopeful about floods and about `plain`, which reached 3,000,000 a second there.
- **That the engine's gain on `close` would show on one machine.** With one resolver it [had reached 2,300,000 a second](retired/overlapping-waves.md#against-the-resolvers-cores), in time or not. With both resolvers, six executors and the disk on one machine it confirmed 1,300,000 to 1,400,000 in time,
  and version 0.1 made 1,100,000 to 1,400,000. On separate machines the gain is real: 1,400,000 against 983,000 at the same offered rate.
