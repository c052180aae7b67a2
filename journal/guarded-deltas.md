# Guarded deltas, against naive speculation

## The problem

Every trade pays a fee to account 0, and 30% of all transactions deal with the market maker. If a leg is a read and a
write, then each trade conflicts with the one before, however many executors there are. [A model](../experiments/prototypes/README.md) said that 66% to 80% of
`plain` would run again. We wanted that from the real engine.

## The two sides

- **Naive.** Every movement goes to an executor, which fetches every balance that its legs may touch, and reports the
  values that it found. If any differs when the transaction's turn comes, it runs again on the resolver, rule and all.
  It is a patch, in [experiments/naive-speculation](../experiments/naive-speculation).
- **Guarded deltas.** A leg is "take n if there is n", and the resolver applies it in order. Only a rule is speculated on,
  and its trace depends on its own arguments and questions alone. A transaction without a rule never leaves the resolver.

The naive side is treated kindly: it compares values and not versions, sees its own chunk's writes and the latest prices,
and is not charged for stale accounts or authorities. In one way it is not: when its values hold, the resolver still
works the legs out, where a real design would copy the writes.

## Measured

8 executors and 3,000,000 accounts, one run each, on a shared machine of 32 cores with a load average of 77 to 116. So
the shares are good and the rates and waits are rough. Both sides passed `--check` on `close`.

    experiments/naive-speculation/build /tmp/sides
    experiments/naive-speculation/measure /tmp/sides/naive '--executors 8' '--workload close --max --seconds 5'

| workload | | rate | p50, p99 in ms | transactions re-run | rule cost on the resolver |
|---|---|---|---|---|---|
| `close` at 10,000 | naive | 10,000 | 9, 35 | 59% | 99.8% |
| | guarded | 10,000 | 7, 39 | 0.00% | 0.2% |
| `close` at 40,000 | naive | 38,579 | 72, over 1% missed | 72% | 99.8% |
| | guarded | 40,000 | 41, 203 | 0.00% | 0.0% |
| `close`, highest | naive | 25,650 | 30, 112 | 70% | 99.4% |
| | guarded | 75,240 | 41, 134 | 0.00% | 0.1% |
| `chain` at 10,000 | naive | 10,000 | 4, 11 | 71% | |
| | guarded | 10,000 | 4, 24 | 0.00% | |
| `chain` at 100,000 | naive | 100,000 | 7, 50 | 33% | |
| | guarded | 100,000 | 4, 24 | 0.00% | |
| `chain`, highest | naive | 464,000 | 18, 132 | 11% | |
| | guarded | 736,000 | 11, 54 | 0.00% | |

The shares beside a highest rate are over all the trials of its search.

## What we learnt

- The model's share was right, but it understates the harm. The 70% that run again are not a fair sample: they hold over
  99% of the rules' cost, since every trade touches the fee account. Naive speculation leaves `close` on one core.
- On `chain`, which has no rule, the naive side re-runs *less* as the rate rises. The likely reason is that larger chunks
  hold whole runs of links. It is slower all the same: with no rule to run, sending a transaction away saves nothing.
- At a low rate the waits do not tell the two apart.

Guarded deltas stay. Conflicts that they cannot remove are the subject of [Re-running conflicts](rerunning-conflicts.md).
