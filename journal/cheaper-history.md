# Cheaper history

## The problem

In [the burst](the-first-shards-timed.md) `history-writer` was the venue's busiest thread, at 2.9 µs a transaction. It encoded a whole range by itself, and spread over more threads only once it was two ranges behind.

## The least that it could cost

A transaction of `national` has 2.5 legs, 5 lines and about 95 values in all tables, and leaves 150 bytes in the store. These are estimates, for a core that runs alone.

| | µs |
|---|--:|
| decoding it once, and laying out its legs | 0.15 |
| 95 values, gathered and packed at 3 ns | 0.3 |
| sorting its lines, holdings and id | 0.1 |
| the id's hash, and compressing 60 bytes of text | 0.25 |
| hashing, writing and reading back 150 bytes | 0.15 |
| **writing** | **0.95** |
| **each level of merging:** 45 values unpacked and packed | **0.3** |

## What changed

[The example](../crates/roles/history/examples/writing.rs) stores 6,000,000 transactions of `national` on 30,000,000 accounts, each a request with an id, and merges them once. It ran on four cores of a machine whose others were compiling,
which made everything about half again as dear as in a quiet burst. Runs of one program differ by a tenth.

| | all, µs | the writer's thread | merging | stored a second | `transactions/`, bytes | `legs/` | the index, two levels |
|---|--:|--:|--:|--:|--:|--:|--:|
| before, three runs | 6.7 to 7.8 | 0.9 to 1.1 | 1.6 to 1.7 | 470,000 to 580,000 | 37.9 | 23.2 | 152 |
| after | 4.0 | 0.4 | 1.1 | 1,050,000 | 38.5 | 27.5 | 163 |
| before, with references | 10.6 | 1.25 | 2.75 | 390,000 | 53.5 | 23.2 | |
| after | 6.4 | 0.56 | 1.7 | 640,000 | 54.1 | 27.5 | |

The changes were timed only together. Their parts are rough estimates, from the profiles before and after.

| change | about, µs |
|---|--:|
| Columns are encoded whole, by code of our own. The library took a value at a time, and made a context of Zstandard for each column. | 1.4 |
| A range is planned from each bundle's digest. It used to be decoded twice, with its legs, and the first time on one thread. | 0.4 |
| The brokers of named accounts come from the block. Looking one up missed the cache twice. | 0.35 |
| Text is copied into its page, and not allocated for each row. | 0.3 |
| What is brought forward is added up once for each row group, and only for the account that goes on. | 0.2 |
| Lines take 40 bytes for each leg and a radix sort, in place of 64 and a quicksort. | 0.15 |
| The index's tables are sorted and encoded on threads of their own. | none, but it halves the writer's thread |

A file now ends by the *weight* of its transactions, which needs no terms, and not by their legs. Files that exist keep their ends. DuckDB gave the same hash of all rows for the old files and the new, and PyArrow read both.

## How to encode integers

| scattered integers as | all, µs | `legs/`, bytes | lines, two levels |
|---|--:|--:|--:|
| plain, in Zstandard, by the library | 7.0 | 23.2 | 114 |
| packed differences | 4.5 | 37.9 | 149 |
| a dictionary if half repeat, else differences | 4.1, 4.4 | 33.4 | 132 |
| a dictionary if a quarter repeat | 4.7 | 33.4 | 136 |
| **the third, with its places in Zstandard** | 4.8 | 25.8 | 120 |
| the same, with places of whole bytes | 5.2 | 25.3 | 117 |

The tables are kept for good, so we paid 0.4 µs for a fifth of the bytes. The store still grows by about 7%. Zstandard's level -1 saved 0.2 µs, and made `transactions/` a third larger, as it leaves the ids' hexadecimal digits alone.

We expected Zstandard to be most of the cost. It was a fifth, and the rest was spread over forty functions.

## Statements

In the burst 100 statements a second took 7 ms each, and on S3 about 2 MB. They were sent again to the other archives after 150 ms, so an overload tripled them.

| cost | now |
|---|---|
| A row group was read in every run, and most had nothing for the account. | Runs of the two lowest levels have a Bloom filter for each row group, of 10 bits an account. One absent account in 50 passes. Older runs have none. |
| The first statement sorted the legs of every bundle in the tail, on each archive that was asked. | It lists each bundle's accounts, and sorts only the bundles that have its own. |
| Every statement then walked over ten thousand bundles, several times. That was a fifth of the readers' time once the sorting was gone. | Sixteen bundles share one filter. |
| A busy archive's statement went to the next. | It stays for a second while that archive's heartbeats come. |

The first version fetched a file's footer again whenever its filters had been pushed out of memory. A book of full size has more filters than fit, and a footer is ten times as large as the row group that it saves. So a dropped filter now stays dropped.

## What was left alone

- **All three archives still make their own images and layers,** at about 2 µs together. A checkpoint's files must have the same bytes on each, so only the sort and the catalog's merge were made cheaper, and not timed. To make an image once, archives would have to fetch and check each other's.
- **An archive's own thread takes 0.7 to 0.8 µs.** Its profile is flat: a tenth is copies, a tenth the registry of ids, and the rest decoding and encoding requests. It fills at about 1,300,000 a second.
- **An idle venue still writes its lease** every 5 s. That write is how `recover` sees that the venue runs, and what its wait counts from: see [the bill](an-idle-venues-bill.md#the-lease).

## In the burst

One run of 40 s at f49f010d, beside one of 15 s from before these changes. Both were on 32 cores that compilers shared, and the earlier run refused a seventh of its load, so the gains are overstated.

| µs a transaction | before | after |
|---|--:|--:|
| writing, on all its threads | 5.7 | 3.1 |
| answering 100 statements a second | 4.1 | 2.0 |
| the three archives' own threads | 3.1 | 2.0 |
| their checkpoints | 2.4 | 1.4 |
| all of the archives, with the feeds' new splitter | 13.6 | 10.9 |

Writing is still three times its estimated least, and its profile is flat. **`stored` still fell behind,** from 13 s to 23, since the writer yields to trading until it is a slot late and the machine was full.
The tail was then full too, and the statements' p99 was 1.6 s.
