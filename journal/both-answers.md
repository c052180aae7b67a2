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
