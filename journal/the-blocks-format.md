# The block's format

## The problem

A profile of 998d44d5 under `national` found two single threads that redo work which the resolver has just done. Its ceilings are extrapolated.

| thread | µs a transaction | fills at, /s | what it does |
|---|--:|--:|---|
| a gateway's feeds | 1.4–1.6 | 630,000–740,000 | finds the broker of every account in the log: it sorts the accounts, looks in a cache, and asks a resolver for the rest |
| an archive's own | 0.8–1.3 | 760,000–1,200,000 | among other things, reads every write to learn its shard |

## What constrained it

The first plan was to add fields, and to read old records without them. That is not enough. An archive's files are a function of the log: the backup goes on at an offset, a damaged file is mended from it, and a segment ends at a size.
At an upgrade one archive has stored entries that another lacks. If the new resolver made those again in the new form, the two would differ. So the new form begins at an entry of the log, `SwitchBlocks`, which takes the place of
`SwitchFormats` at the start of each term.

## Splitting the writes

The options that lost were weighed, and not built.

| option | |
|---|---|
| A list for each of the 256 partitions | It suits any number of shards. But a piece of 512 transactions has only a few balances in each, and a usual block under one. |
| A list for each of 16 groups | Ranges must be cut, every reader of a block changes, and the order is lost. A resolver that copies a block skips the writes that it has made by their count, and a batch that ends within an entry is found by its write of the date. |
| **One list, with each flush of balances sorted by group, and an index of runs** | Chosen. Any reader may ignore the index, and the counts stay as they were. Flushes of under 64 balances, and other writes, are read one by one as before. |

It has a price. The archive used to drop a balance that a later block of the same delta replaced. It cannot see into a run, so executors now get a hot balance once for each flush.

## Naming the brokers

| option | |
|---|---|
| A broker for each side of each leg, by position | Execution's legs and those that are shown differ: legs of nothing are left out, and an issue has none. A slip would show an entry to the wrong broker. |
| Pairs of account and broker | They explain themselves, but repeat every account's id. |
| Every account of the entry's audience | The ordered thread would lay out each transaction's legs again, and read the issuer's record. |
| **A list for each `ok` transaction, in the order of the single accounts that it names** | Chosen. Both ends take the accounts from the transaction alone, and a list of the wrong length counts as none. Issuers and the fees' account are few, and stay in the cache. |

A broker holds for its own entry only, since an account can move within a block. A recovery cuts, joins and corrects records, so it drops the lists rather than keep them in step.

## What it gained

**No gain is shown yet.** One build of 0797fbf9 ran [with the new form off and on](../experiments/block-format/README.md), without LTO, on 32 cores that other builds kept full. Threads waited for a core for over half of the time,
and three of the four runs refused requests. The third round, with its check against serial execution, was called off.

`national` at 150,000 a second for 8 s, on 500,000 accounts of 300 brokers. The figures are µs for each confirmed transaction, in the order run:

| | seed | refused | stolen, s | gateways | archives | executors | an executor's thread | a resolver's thread |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| off | 169842 | 45% | 2.6 | 24.6 | 17.1 | 13.8 | 1.94 | 4.14 |
| on | 169842 | 23% | 13.2 | 17.0 | 13.2 | 11.2 | 1.53 | 3.31 |
| on | 169843 | 0 | 17.4 | 18.7 | 14.0 | 12.9 | 1.74 | 3.48 |
| off | 169843 | 10% | 13.7 | 16.4 | 14.5 | 12.1 | 1.70 | 3.30 |

The two runs with it off differ by more than off does from on. The trial was also badly chosen: the report names only each role's busiest thread, which is neither of the two above, and so small a book fits in the gateways' cache.
Time it on a quiet machine with 30,000,000 accounts, and read the feeds' thread and the archive's own. Look at the costs too: the executors' thread gets more writes, and the resolver's reads each account's record again.

## What is left

- **A block is still encoded once for each archive,** and decoded there. Its lists are copied as bytes, but each request is encoded again. Caching the encoding beside the block was sketched, and not built or timed. It would about double the resolver's buffer of blocks.
- **Every gateway still decodes the whole log.** Feeds are not split by broker at the archive. For that an entry's list must hold its whole audience, or the archive must add issuers and ranges.
- **`Read::Brokers` stays.** The store's tables have no brokers, and a statement's check of its reader uses it too.
- Checkpoints still split by partition, write by write, on their own thread. So do deltas for a number of shards that does not divide 16.
- Executors still apply deltas on their own thread.
