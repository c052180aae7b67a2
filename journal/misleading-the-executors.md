# Misleading the executors

A rule that has no valid trace runs on the resolver, where every broker waits for it. So anyone who can spoil traces can slow the whole venue. In the
first version a broker did so with a decoy trade, and the others' p99 became 2.4 s. Reading the code for such levers, we found two, and wrote
[a failing test](../crates/roles/resolver/tests/engine/decoys.rs) for each. The figures are from those tests, summed over both resolvers.

## A trade that will fail

An executor cannot know whether a buyer has the cash, so it assumed that every leg succeeds, and showed the result to the rest of the chunk. A purchase
that the buyer could never pay for thus left it holding any quantity that it liked. The rule then denied the later trades on the executor, and allowed them
on the resolver. That could hit any broker's trades in the same chunk, so limiting the culprit's share would not have been enough.

| option | |
|---|---|
| Send the cash balances and authorities along, so that the executor knows. | It doubles the reads on the resolver's thread, and the balances are a few milliseconds old, so a patient attacker still wins. Not built. |
| **Show no transaction's legs to the next.** | Then only what really happened can make a trace stale. The cost of rules run on the resolvers went from 61,000,000 to 0. |

The legs within a chunk were never worth much, since those of the other chunks in flight were missing anyway. Where rules really do read what the
trade before has changed, [predicted reads](rerunning-conflicts.md) take over, and those come from the exact state.

## Calls that are denied at once

A call is sent away only if it is expected to be expensive, and the expectation was a running mean. A dozen calls that the rule denied in a few instructions
made the next thousands look cheap: 373,000,000 of cost fell on the resolvers for one request of 500 trades.

Going by the most expensive call so far has the opposite flaw: one rare path would shrink every chunk to a few transactions. The estimate is now the mean, but
at least an eighth of the peak. In the test nothing falls on the resolvers. The eighth is a judgement, and was not tuned.

## What is left

A broker can still cause real conflicts, and a rule's first expensive calls still surprise the estimate. Neither can be prevented, only bounded, and the gateways
do that with [brokers' shares](retired/brokers-shares.md) of execution time.
