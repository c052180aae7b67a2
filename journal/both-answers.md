# Running a rule for both answers

## The problem

`market` was [limited by the resolver's thread](one-core-executes.md#what-limits-market), which spent a third of its time running rules again. Two of the rules ask whether a client `holds` a certain amount.
The busiest clients' balances hover about that amount, and hundreds of their trades are in flight at once. So whatever value goes out with a chunk, the answer is often another by the time of the transaction's turn.

## The options

| | |
|---|---|
| Run the rule again in its turn, as before. | It costs the one thread about 30 µs a time, for 2% of the calls. |
| [Predict](one-forecast.md) the balances. | It costs that thread about 1 µs for every transaction, which is more. |
| [Look ahead](one-core-executes.md#what-limits-market) on the other cores. | It was slower than running each in its turn. |
| **Have the executor run the rule for both answers.** | A question to `holds` has only two, and the resolver could already choose among several traces of one call. |

Doing that for every `holds` would double the executors' work. So a resolver that is behind notes each question whose answer turned out stale as a [*doubt*](../crates/roles/resolver/src/validator/doubts.rs),
and sends it with the next 32 transactions that name the balance. A question that has settled earns no more, and a resolver that keeps up raises none.

## Measured

These are two runs of 4 s each, on 16 quiet cores with six executors, 3,000,000 accounts and 100,000 transactions in flight. The rules were cut to 12,000 instructions, so that so few executors could keep the resolver busy.
That leaves the stale answers as they are, but makes each re-run cheap, so only the counts mean anything here.

| | without doubts | with |
|---|---|---|
| calls that a resolver ran again | 1.8%, 2.2% | 0.19%, 0.22% |
| executions for a transaction, on all nodes | 1.021, 1.025 | 1.024, 1.034 |

## Wrong guesses

- **That doubts should be sent only while an executor is idle.** A resolver that is behind cuts chunks in bursts that book them all, so the re-runs fell by only a tenth. Where the executors are the limit
  the resolver is seldom behind, so the one condition does for both.

## On the reference cluster

With doubts, and with admission off, `market` was confirmed in full at 1,200,000 a second for 3 s, in one run. The p99 was 216 ms, and so just missed: 222 in the first second, then 167 and 119.
That build also had [quicker rules](what-stopped-the-resolver.md#the-rules). Before both, the capacity was 901,000.

## Keeping prediction steady

Three faults in [the policy](../crates/roles/resolver/src/dispatch/speculation_policy.rs) made it start and stop needlessly.

- While only a sample went out, only that sample's stale reads counted as a reason to predict. With cheap rules the reason then ran out, and everything was speculated on again. The sample now stands for the rest.
- Two costly re-runs could start a forecast, which must first go through all that is in flight. The re-runs must now have cost that much. This one has no test of its own.
- One resolver could begin to predict before the one that sends the chunks, and then judge speculation futile by chunks that had no predictions. It now takes two stale samples.
  In the simulator, 5 of 16 seeds had run half of their first 2,000 transactions' rules in place, and now none runs over 40%.
