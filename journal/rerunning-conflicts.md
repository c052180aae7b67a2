# Re-running conflicts: one at a time, or side by side

*This entry describes version 0.1. Prediction remains, [without repairs or a backoff](one-forecast.md), and rules that must run on the resolver now [run on several cores](retired/overlapping-waves.md#storms).*

## The problem

A trace that rests on a stale read is useless, and the resolver then runs the rule itself, on its one thread. In
`storm-groups` every trade's rule reads the market maker's balance in the bond traded. Trades in different bonds have
nothing to do with each other, yet 60% to 85% of the rules' cost fell on the resolver, and 12 executors gave 6,000 a second.

## The options

- **Serial.** What the resolver did from the start. No rule runs more than twice.
- **Block-STM's scheduler, or re-running in rounds on the executors.** Not built. Both learn a value by running the
  transaction before, so a group advances one link a round. The most traded bond has 12% of the trades: at 80,000 a
  second that is some 4,000 links a second, at 0.4 ms each even without a network. The groups are not small enough.
- **Parallel, with predicted reads.** Built. What a rule reads is made by legs, and legs hardly depend on verdicts. So
  the value can be had without running the rule before it, and even the links of one group run side by side.

One binary has both: `--set resolver.reruns=serial` or `parallel`.

## How the parallel side works

1. **Habits.** A conflict teaches the resolver a pattern, such as "this rule reads account 1 in the traded asset".
2. **The scout** runs up to 16,384 transactions ahead, on an overlay of the exact state, with the same `execute` and no
   rule. It takes a verdict from a trace, even a stale one, and otherwise guesses a charge of 0. What it finds in the
   habitual keys goes out with the chunk, and overrides what the executor would have fetched.
3. **Repairs.** A guessed charge can turn a funds check, which spoils all later predictions of that balance. So the scout
   starts again from the exact state whenever re-runs have cost as much as a pass would, and at least once for each
   stretch that it covers. Transactions whose predictions changed are sent again, three times at most.
4. **The tactic.** Scouting starts only once stale reads have cost more than it would. It stops when re-runs outweigh the
   traces that hold, and then rests for 0.25 s, doubling to 8 s.

The judge is as before: a trace counts only if the exact state gives the same answers. A prediction can only waste time.
The price is a weaker bound: a transaction may be dispatched four times, each with its hedge, before the resolver runs it.

## Measured

**In the simulator**, where counts are exact: the rig of `crates/roles/resolver/tests` with 64 executors, seed 7, and 150,000
transactions of `storm-groups` on 100,000 accounts at `param` 50. The size of its 16 bundles sets how many are in flight.

| in flight | rule cost on the resolver, serial | parallel | dispatched again, parallel |
|---|---|---|---|
| 960 | 95.2% | 0.006% | 0.4% |
| 4,000 | 99.3% | 0.006% | 2.2% |
| 16,000 | 99.5% | 1.4% | 10.0% |
| 32,000 | 99.6% | 1.5% | 11.1% |

**On real processes**, with 12 executors and 3,000,000 accounts. The machine was shared, with 32 cores and a load average of
35 to 130, so trust the shares and not the rates.

    experiments/naive-speculation/measure target/release/keelhaul '--executors 12 --set resolver.reruns=serial' \
        '--workload storm-groups --rate 40000 --seconds 8' '--workload storm --rate 8000 --seconds 10'

| workload, offered | load average | | confirmed a second | rule cost on the resolver |
|---|---|---|---|---|
| `storm-groups`, 20,000 | 39 | serial | 6,116 | 60% |
| | 39 | parallel | 20,000, p99 70 ms | 0.01% |
| `storm-groups`, 60,000 | 49 | parallel | 57,994 | 0.01% |
| `storm-groups`, 40,000 | 85-131 | serial | 5,683, 4,043, 6,201 | 85%, 77%, 62% |
| | | parallel | 7,564, 1,759, 23,494 | 2.5%, 18%, 0.4% |
| `storm-groups`, 15,000, with `--check` | 103 | serial | 7,161 | 58% |
| | | parallel | 15,000, p99 168 ms | 0.1% |
| `storm`, 8,000 | 80-131 | serial | 3,031, 1,076, 3,390, 4,368 | 100% |
| | | parallel | 4,974, 3,090, 5,405, 3,674 | 99% |

On `storm` the two cannot be told apart in this noise. The parallel side made 1.52 to 1.70 executions a transaction
against 1.46 to 1.55, as a run of 10 s holds all the early, frequent trials. `heavy` made no repair, and `close` re-ran 0.00%.

## What failed, and wrong guesses

- **Giving up too slowly.** At first a trial was judged only every 100 ms. `storm` at 10,000 offered then gave 4,773 and
  2,836 a second against serial's 4,534, with up to 2.14 executions a transaction: the resolver sat waiting for waves of
  repairs that were all wrong. Now a trial ends as soon as re-runs are 10 ms ahead.
- **We expected to need a good guess of each charge.** A charge is tiny beside a trade, so 0 turns few funds checks: 18
  re-runs and 2,500 repaired transactions in 584,000. A rule that often denies, or charges much, will need more repairs.
  That is not measured.
- **We meant to stop speculating where it is hopeless.** But executors run each rule once, at the resolver's pace, so all 64
  together waste one core. Stopping would save that, and stall the cluster when the storm ends. It was not built then. It turned out that the useless traces
  also cost the resolver a fifth of its time, so it now [sends out only a sample](where-the-time-went.md#7-futile-speculation).
- **`storm` stays serial.** The market maker's cash depends on each charge that it pays, to the unit.
- Scouting that works leaves no sign that it is needed, so it lapses after 5 s and is started again by the next conflicts.
  Each time, the chunks then in flight need a repair.

## On 64 machines, and the choice

| | one at a time | in parallel |
|---|---|---|
| `storm-groups` | 7,687; 8,798; 8,180 confirmed of 20,000 offered | highest rate 176,537; 169,123; 189,958 |
| `storm` | not run | highest rate 5,400; 5,179; 4,977 |

Parallel is some twenty times as fast where conflicts fall into groups, at 1.002 executions a transaction, and `storm` stays near one
core. It is the default. The loser is [a setting](../experiments/shards-and-reads/README.md).
