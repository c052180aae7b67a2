# Reads and dispatch on a split book

## The problem

In the burst at 998d44d5, reads took 689 ns of the resolver's 3,531 for each transaction, and dispatch 444. Both borrowed the whole state.
Once that is split among shards, each such borrowing waits for all of the shards' work. Every busy turn sends a chunk or serves a read, so the shards could never have run ahead across turns.

## The design

One function, `look_up` (at aacc7161), queues a job behind each shard's writes so far. So all of them see the state after the same transaction. The first to run deals the items out, and the last puts the answer together.
On a whole book it runs at once on the node's thread, so a quiet resolver wakes nobody.

| who | what the node's thread still does | what the shards do |
|---|---|---|
| a chunk | cuts it, names its keys and packs its transactions, with the catalog alone | find and pack its balances, for all of a turn's chunks at once |
| an executor's fetch | nothing | all |
| a query of balances | admits it and charges for it | all, for all of a turn's queries at once |
| assets | copies their records | find their lifecycles |
| any other read of accounts or rows | all, after a drain | |

Dispatch used to fill its chunks by fork and join. That went: a backlog that paid for it now splits the book, unless the state is small or rules are being run ahead.

## What a query may cost

On the node's thread a query was charged as soon as it was done, so the next one of that broker waited. On the shards its cost is known only turns later. By then a broker could have begun hundreds, each of the largest size.

| option | for and against |
|---|---|
| one query of a broker at a time | A broker gets one read a turn. |
| charge the largest cost in advance, and refund | The same in effect, as one such deposit is more than a broker may spend at once. |
| **give each a small room, charge for that in advance, and refund** | A query that finds more is done twice, the second time after a drain. |

Only the last was built. The room is 512 balances, and 32 for each account. Those figures are guesses, and were not tuned.

## How often to drain

The first plan was to time each drain, and to wait eight times as long before the next. But most of the loss comes afterwards, while the shards fill up again, and a simulated drain takes no time, so no simulation would have met the wait.
So the period is a fixed 10 ms. A broker's dry run gets one pass in 8 ms anyway, by its share of the time. A long query that is fully copied does not wait, since execution pauses for it.

## Left

Chunks, pages of assets and most other reads still took the node's thread. [A later design](dispatch-and-reads-on-workers.md) replaced this one.

## What was measured

No step has been timed by itself, and no profile was taken after the shards came, so the figures above are the only ones.
As a check of function only, a development build ran `keelhaul bench --workload market --accounts 20000 --in-flight 3000 --reads 300 --feeds 5 --check`, with the thresholds for splitting lowered.
Of its 94,312 transactions 86,778 ran on leased values, all 2,400 reads were answered, and every result and the root matched serial execution.
