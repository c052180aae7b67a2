# Level 2 in the codec

## The problem

The codec knew movements, groups and prices. Anything else went as its canonical bytes, each predicted from the last operation of its kind. That suits a set-up, but two fifths of `depository` are instructions.
An instructed trade names its two accounts and its reference three times: once for each side, and once in the `settle`.

## What was built

An instruction, a pledge or an order is coded as the trade, transfer or subscription that it stands for, so it shares all that the model knows of accounts, assets and prices. A cash amount becomes the price that it implies, and a remainder.
A reference is a step from its broker's last. Whatever follows, such as the other side, a `settle` or a `release`, points back among the last 262,144, by its distance from the previous such pointer.

| option | why, or why not |
|---|---|
| a new version of the codec | It could improve the movements too, but both models would stay for ever, and the choice would have to follow the switch of formats. |
| **branch after the operation's tag, in the present version** | No release has written these operations, so old streams read as before. The pinned hash of version 2 did not change. |

## Measured

With [sizes](../crates/core/codec/examples/sizes.rs), without the set-ups, and on seeds that were not tried before. The model was written once and not tuned.

| bytes a transaction | canonical | before | after |
|---|---|---|---|
| a venue's own `depository`, with its clerks' `settle`s: 269,009 transactions on 300,000 accounts | 30.21 | 9.85 | **4.77** |
| `depository` as generated, with no `settle`: 1,500,000 on 3,000,000 accounts | 28.76 | 8.18 | **5.58** |
| `national`, the same sizes | 25.52 | 5.80 | 5.80 |

In the first, instructions alone take 4.00 bytes each, and 4.02 with the `settle`s among them. Its 862 `settle`s take 50 bytes each where their instructions are not known, as after the start of a segment.
That venue was overloaded, so its clerks had settled only a part, and a healthy one has more `settle`s.

The first stream took 8.3, 7.8 and 11.3 µs a transaction to encode before, and 3.8, 6.3 and 5.7 after, in turn. The second took 12.9 and 12.5, and `national` 10, in one run each. Decoding takes about the same.
Those are wall times on a very busy machine. The ledger needs 260 µs for a transaction, so the codec's time matters only to a node that restarts.

The parts were not measured one by one. An instruction that settles days later is not in the model's memory, and costs its two accounts and its reference again.
