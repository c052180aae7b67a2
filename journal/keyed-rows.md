# One kind of keyed row, hashed beside the catalog

## The problem

Level 2 needs nine new kinds of state. In 0.4 each would have been a variant of `Write`, with an arm in the state, the root, the archives' splitter, the snapshot's check and the dry run's overlay.
The last kind that was added, authorities, also shows what not to copy: an account's are hashed flat, so one change costs as much as all of them. That is bearable at 65,536, but a market maker may have millions of instructions.
And whatever goes into the root stays for good. [Keyed rows](../docs/reference/state-root.md#keyed-rows) has the bytes.

## Where the rows join the root

None of the first two was built.

- **In each account's leaf.** A change to a row would also climb the accounts' 12 levels, and rows of assets and brokers would need a second mechanism.
- **In each partition's root.** This was the first plan, since executors and archives would not have changed. But a balance's proof would have needed one more hash, and 0.4's clients could no longer have checked one.
- **Beside the catalog** (chosen). A proof already has one opaque hash for all that is not accounts. The price is that a shard with rows reports two hashes for each partition, and archives vote on the pair.

Rows of assets and brokers are sharded like any other, by treating their id as an account's. Putting them in the catalog would have had every executor hash every order's change to its fund's totals.
So executors do not have them at hand, and the resolver sends along the few that a rule's call depends on.

## The tree

- **A trie over hashed keys** is balanced whatever brokers choose, but loses the order, so a second index would be needed for scans. It also scatters the rising `ref`s of one account over the whole tree.
- **The existing `ListTree`** has the right shape, and its definition was kept. Its code was not: it wants the whole sorted list as a slice, and it throws away a subtree whose pivot changes. One instruction with a far-off `ref`,
  made and cancelled in turn, would rehash all of an account's rows in every batch.
- **A Patricia tree of buckets** (chosen) puts a new split above the old subtree, whose hashes stay. A test holds that case to one bucket. A broker can still deepen a path, to at most 128 splits.

The key has 128 bits and the table is outside it, because an instruction's name alone takes 127. It sorts by `ref` before buyer, so a busy seller's new rows share their buckets.

`cargo run -p keelhaul-state --example level_2_costs 1000000 2000000` gave these for the size of a bucket, run in turn. They are nanoseconds of hashing, from a development build (optimised, with overflow checks) on a busy shared EPYC.

| rows in a bucket | an `instruct` | an item of a `settle` | memory, MB |
|---|---|---|--:|
| 8 | 969, 704, 737 | 2,513, 2,169, 2,300 | 314 |
| 16 (chosen) | 647, 637, 673 | 2,051, 2,177, 2,061 | 292 |
| 32 | 608, 766, 769 | 2,413, 2,064, 2,182 | 281 |

The three lie within the noise of each other. 16 has the best medians.

## What the operations take

The same build and machine, once, with 2,000,000 accounts and 10,000,000 open instructions, of which one seller has 3,000,000. Executing includes marking the tree, which in a cluster is the executors' work.

| a step of | execute, ns | hash, ns |
|---|--:|--:|
| `trade` | 387 | 1,894 |
| `instruct` | 2,767 | 1,342 |
| `settle` | 9,800 | 3,922 |
| `pay_holders` | 82 | 384 |
| `pay_holders`, after 2,000,000 trades during the event | 439 | 396 |
| `order` | 1,532 | 307 |
| `fill_orders` | 1,366 | 433 |
| `trade`, during an event | 3,821 | 2,387 |
| `trade`, where every account has something reserved | 4,025 | 1,804 |

An instruction takes 96 bytes, with its share of the tree.

We had guessed about 200 ns for finding a row. It is several times that: a quarter of the profile is the `BTreeMap`'s search, and an eighth is marking the tree. Rows and their accounts are not prefetched, as a movement's balances are.
So on one core an instructed trade costs nearly ten plain ones, counting the hashing. That is the layout in memory, which can change without changing the root. Prefetching a `settle`'s items and keeping an account's reserved amounts beside its balances are the first things to try. The [new layout](a-layout-for-any-ids.md#level-2) does the first.

## What level 1 pays

`Transaction` is still 48 bytes and `Write` 24, which the compiler now checks. A movement asks whether two tables have ever had a row, and a spare byte of the account's cache line says whether it owns any.

Times on that machine varied by 40% from run to run, so we counted instructions with Callgrind, over `Serial::execute_all` on 2,400,000 of `plain` with 10,000 accounts.

| build | instructions a transaction |
|---|--:|
| before | 2,027 |
| with level 2 | 2,139 |
| with the search for a row out of line, and `Coupon::accrual` inlined again | 2,101 |

That is 3.6% of bare execution, which is itself a small part of what a cluster spends on a transaction. Release builds and whole clusters were not compared.

## How it was checked

The vectors matched at the first run. `tools/state_root.py` derives every row again from transactions, results and legs. It agreed with `keelhaul replay` on the vector, on a file with 3,000 instructions and leftover garbage, and on 98 of 100 random files.
It declined the other two, as it computes no accrued interest. One author wrote both, so that checks the bytes and not the reading of the specification.

One mistake got through all this: the new table of operations forgot that a listing names its issuer, so a failed one no longer reached that broker. The black-box check found it.
