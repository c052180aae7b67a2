# What a page costs

**The problem.** [A page of fails, steps or lines](bugs/reads-holds-make-anothers-fails-unavailable.md) cost as much as another broker chose, and [a memo](bugs/store-memos-take-gigabytes-of-an-archive.md) was stored 32 times. The index is written at 300,000 transactions a second, so a fix may add little there, and old runs must stay readable. Only the chosen designs were built.

## An instruction's steps

| option | why not |
|---|---|
| The same keys, and a search that stops early | The `instruct` lies before all the holds. |
| A table without the holds, under the same keys | That hash is a multiplication, so a broker can choose millions of refs that share it. |
| A longer public hash | Beside the account and the transaction, a key has room for under 48 bits. |
| The `reference` in each line's own row | The writer would have to search the index for each settled item. |
| Keys that begin with the time | An instruction settles days later, so a search would visit hundreds of periods. |
| **Two keys for an instruction, hashed with the venue's secret** | |

One key has the steps that open, match or call off an instruction, so a reference is in its last two rows. The other has all else, and only for the seller. The rows stay in the same table, so merging is as it was. A run's manifest says whether it has any row under the former keys, and only then are those searched too.

Calls to the store and their bytes, among 1,500 holds and among 15,000, with row groups of 64:

| page | before | after |
|---|--:|--:|
| one fail | 16, 4,650; 132, 38,676 | 4, 1,462; 8, 1,594 |
| ten steps | 17, 3,454; 135, 37,543 | 5, 1,899; 6, 1,107 |
| lines | 21, 5,321; 136, 38,484 | 10, 2,365; 14, 2,646 |

What still grows is the number of runs.

**A busy account's statement** was suspected of costing its whole history. It does not: with 500 or 5,000 settled instructions, ten lines took 12 and 15 calls, and the old code passed that test too. But each line's reference is one random lookup, so a page of 10,000 lines decodes every row group of the account until those outnumber its lines. That explains the 0.12 s at 400,000 instructions and 0.36 s at 1,600,000. Now only the rows of uses are read, and no run before the one that has the answer. With 200,000 instructions a day, 40 pages took 7.7 s before and 7.4 s after, in a release and a development build on busy cores. On S3 the row groups of one run are still fetched one after another.

## Notes

| option | why not |
|---|---|
| Only count them in the weight | The memory would be bounded, but the store would still get 25 times their size. |
| Read every note from `transactions/` | A page would decode a row group of 8,192 transactions for each line. |
| Store every note once | Each line of an ordinary statement would be a random read. |
| **Store a note once if its copies are many** | |

The longest note on a trade with a fee stays under each account. Each row group of shared notes counts as a thirty-second of a page's notes, which bounds a page's calls to the store.

## What writing costs

`examples/writing.rs` stored 1,000,000 transactions of `national` with references, in development builds, alternately, on a machine with a load of 300. Processor time for each was 7.3, 10.5, 9.1 and 8.0 µs before, and 7.8, 7.0, 8.7 and 8.2 after. The index took 181.7 bytes for each in both. That shows only that no large cost was added. `depository` was not measured.

## The test of growth

It counts, and times nothing. Each part has one size and ten times that, in ascending, descending and random order.

| part | counts | what it found |
|---|---|---|
| [every operation](../crates/roles/resolver/src/overlay/growth/operations.rs), in a dry run, on a whole book and on a split one, with an event and without | reads and writes, rows passed, bytes of details and of the state | Nothing grew more than 10.1 times. A third test fails if an operation is left out. |
| [the resolvers' pages](../crates/roles/resolver/src/read_service/tests/growth.rs) | rows passed, and the answer's bytes | A scan of orders begins with one row in each of the 256 partitions. |
| [the archives' reads](../crates/roles/history/tests/history/growth.rs), in six histories | calls to the store, and their bytes | the two bugs above, and the same for `cancel`s, chosen refs and a ref that is used again |

It does not count the work within a tree or a map, nor a pass over the history that is not yet stored, which has a fixed greatest size. Feeds, and the reads of keys, rules and clerks, are not in it.

**The venue's 8,000 `issue`s** of 1,000 accounts each took 24 s during events. That is linear in the 8,000,000 accounts, each of which gets an entitlement in the state's root. Only a new feature level could keep less. A limit at the gateway would refuse requests that load a book today, as it cannot tell which assets have an event. So this stays, with a test that is expected to fail.
