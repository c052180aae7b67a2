# A quad tree of accounts that keeps no leaves

*The format stands. Since 0.5, [other hashes are kept](a-root-costs-what-changed.md), and an update has no slices.*

## The problem

Every two seconds the executors must hash what changed: on `plain` at 80,000/s, about 590,000 writes to 132,000 accounts. The root must not depend on the number of shards, must prove
any one balance, and should cost about a microsecond a changed account and much less memory than the state. [The reference](../docs/reference/state-root.md) has the bytes.

## The options

The first three were ruled out by arithmetic, and not built.

- **A leaf for each balance.** 12,000,000 leaves and as many nodes above them are 770 MB of hashes, for a state of 200 MB.
- **A binary tree of accounts** keeps 64 bytes an account, as much as the state itself.
- **Sixteen children a node** keeps little, but one change costs 8 BLAKE3 blocks for 4 bits of the id. Four children cost 2 blocks for 2 bits, the same as a binary tree, with a third of the nodes.
- **Four children, and no leaves kept** (chosen). A change rehashes the account's three neighbours too, which are the adjacent cache lines and mostly one block each. What is kept comes to 11 bytes an account.
  Keeping the leaves would add 32, and could be done later without changing the root.

For the balances inside an account:

- **One flat list.** BLAKE3 is quick on long input, so this is cheaper than we expected; see the last column below. But its cost follows an account's size and not what changed, and a proof of one of
  the market maker's balances would be 26 KB and show all the others. It stays in `experiments/state-costs`, as far as the leaves.
- **Buckets of up to 32 under a tree split by key** (chosen). A small account is still a single hash, and keeps nothing. A large one rehashes only the buckets that changed, although its list is still copied once a batch.
  The same tree serves the assets and the rules.

## Measured

`cargo run --release -p state-costs -- hashing [--accounts N] [--txs N]` times the last 160,000 transactions, in slices of 500 accounts. Times are for each changed account, on a shared machine with two to three times as many
busy threads as cores.

| nodes kept | accounts | after | memory | from scratch | touch | update | flat leaves alone |
|---|---|---|---|---|---|---|---|
| in hash maps | 3,000,000 | 10,000,000 | 72 MiB | 0.72 s | 0.16 us | 1.40 us | 0.50 us |
| in hash maps | 3,000,000 | 144,000,000 | 97 MiB | 1.5 s | 0.36 us | 2.34 us | 1.22 us |
| in hash maps | 30,000,000 | 10,000,000 | 955 MiB | 14 s | 0.55 us | 4.71 us | 1.31 us |
| **in blocks** | 3,000,000 | 10,000,000 | 46 MiB | 0.78 s | 0.18 us | 1.15 us | 0.60 us |
| **in blocks** | 30,000,000 | 10,000,000 | 341 MiB | 6.3 s | 0.11 us | 1.52 us | 0.46 us |

The third row ran while the machine was at its busiest, so trust its memory and not its times. In the last two rows no slice took over 0.94 ms.

## Wrong guesses

The nodes first lay directly in a hash map for each level, and we expected 460 MiB at 30,000,000 accounts. But at that size the largest tables have just doubled and are more than half empty, at 132 bytes an entry, and the sets
of stale accounts kept the size that the first load gave them. Nodes now lie in blocks of 8 outside the table, and the sets shrink.

The cost is not level over a long run, as the second row shows: accounts gain assets, and a neighbour with 30 balances takes 6 blocks and not 1.

## How we know that the page is right

`tools/state_root.py` computes the root from scratch and shares no code with the crate. It agreed with `keelhaul replay` on genesis, on the four vectors, and on 40 generated files of 6,000 transactions each.
The results and balances of those files, and of `tests/vectors/extremes`, came from a throwaway Python model of the contract with unbounded integers and no rules, and `replay` matched them too.
