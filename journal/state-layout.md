# One cache line an account

*Version 0.5 [replaced this layout](a-layout-for-any-ids.md). Before that, the sorted list of further balances had [become a hash table](retired/overlapping-waves.md#the-choice). The figures are of version 0.1.*

## The problem

The resolver applies every leg of every transaction on one thread, so the time it takes to reach a balance caps the whole cluster. The state is far larger
than any cache: 12,000,000 balances at 3,000,000 accounts. It also has to fit in 1 GiB, keep growing without pauses, and take ids up to 2^32-1.

Every figure here comes from a shared machine with two to three times as many busy threads as cores. Compare within a table; a quiet core is faster.

## What was tried

`cargo run --release -p state-costs -- DESIGN`, on 10,000,000 transactions of `plain`. The time is that of the median chunk of 4,096, and the four ran side by side.

| design | ns a transaction | MiB after set-up | MiB at the end | at 30,000,000 accounts |
|---|---|---|---|---|
| `maps`: hash maps of accounts and of balances | 641 | 471 | 328 | 778 ns, 4,955 MiB |
| `slots`: a 64-byte slot an account | 413 | 202 | 234 | |
| `prefetched`: slots, fetched 8 transactions ahead | 298 | 202 | 232 | 408 ns, 1,916 MiB |
| `recorded`: and each write packed, as in a resolver | 363 | 202 | 240 | |

The maps shrink after the set-up because the allocator at last returns the tables that they outgrew. They also double all at once, and their keys are partly the
brokers' choice, so they would need a keyed hash, which is slower than the one measured.

## The choice

- **A slot** holds the record and four balances. A trade reads two records and changes four of those accounts' balances, mostly for two misses.
- **Further balances spill** into a sorted list of 12 bytes each. It has no hash to flood, and reads and the commitment want that order anyway.
  The price is that an account's first unit of a new asset moves the rest of its list: 26 KB at most with 2,200 assets.
- **A page table**, not a hash map, leads from an id to its slot. A page is one run of 16 accounts, so a shard allocates only its own, and growing never moves anything.
  The price is paid by sparse ids: a lone account takes a page of 1 KiB, and up to 2 KiB of directory. Only the venue opens accounts.
- **Prefetching** saves over a quarter, and is the reason for the crate's one `unsafe` block. It was done 8 transactions ahead for this table, and now goes [by the handful](the-resolvers-thread.md).

## Wrong guesses

We took packing the writes to be nearly free. It cost almost as much as executing: `recorded` took 585 ns beside 314 for `prefetched` (means, not medians). postcard
branches on each byte of a varint and then calls `memcpy` for a few bytes. `Packer::push_write` makes the same bytes without branching on them, and the extra fell to 65 ns.

Memory is not level, because the state is not: a receiver keeps each new asset that it is sent. After 144,000,000 transactions, which is 30 minutes at 80,000/s, the process had
grown from 202 to 449 MiB (`state-costs hashing --txs 144000000`, first line).

## One core

`keelhaul one-core --workload W --txs N --seed S` for seeds 11, 12 and 13, by the wall clock, with a load average of 60 on 32 cores. The memory includes the generator's.

| workload | accounts | N | transactions/s | peak MiB |
|---|---|---|---|---|
| `plain` | 3,000,000 | 20,000,000 | 2,851,000, 3,007,000, 3,257,000 | 263 |
| `close` | 3,000,000 | 1,000,000 | 42,200, 45,900, 48,600 | 221 |
| `heavy` | 3,000,000 | 100,000 | 5,070, 5,210, 6,230 | 219 |
| `plain`, seed 1 only | 30,000,000 | 10,000,000 | 2,186,000 | 1,917 |

With a load average of 60 to 90, an earlier round gave 1,566,000 to 2,124,000 on `plain`, 30,000 to 62,000 on `close` and 3,600 to 5,800 on `heavy`. So these are lower bounds,
and must not serve as the baseline for a cluster's speed-up: run the command on an executor's kind of machine.
