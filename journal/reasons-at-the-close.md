# Reasons at the close

**The problem.** A report must give each fail of a past day with its reason at that day's close. The reason is what a `settle` would have given then. That depends on balances, reservations, frozen accounts, suspensions and rules, and a rule can read any account.
The resolvers have only today's state, and the index has only balances. Nothing replicated could be added.

| option | for | against |
|---|---|---|
| The command replays from a snapshot | Exact for any day, with no change to a node | It needs the whole state, 24 GiB at the national size, and a broker may not read unpublished bodies. |
| Work it out from the index | It survives any recovery. | A second copy of the rules for reservations, pots and suspensions. Finding what was open means reading every instruction that ever was. |
| A resolver lists them at the close | It has the state. | It stops payments for seconds, and a resolver keeps nothing. |
| The referee lists them | It executes one transaction at a time. | It runs slots behind, and its verdicts should not depend on the store. |
| **An archive works them out from its checkpoint** | The one `execute`, in the background, in little memory | The record cannot be made again later. |

Only the last was built.

## How

An archive loads the catalog and all rows, and then only the accounts that instructions name, from its newest checkpoint and the blocks since. Any other account is loaded when a rule asks for it, at the cost of a pass over its partition.
A block's writes are applied whole, but a close can lie in the middle of a block. So that block is executed again up to the close, and each result is compared.

The next checkpoint waits for the record, for up to 60 s or 16,000,000 transactions, beyond which the brake could slow payments. That is all the durability it needs: a restart reads the blocks after its checkpoint, and so finds the close again. Work that is under way keeps its own checkpoint for longer. (That was wrong: see [keeping a close](keeping-a-close.md).)
All archives do the same work, and write the same bytes. The record also came through a store that was away at the close, a recovery from the store, and a new store key, each tried once by hand.

## What failed

- **Rows were first kept in a `State` without accounts,** which allows a row only for an open account. The worker's panic ended all three archives, and would have again at each restart. So rows are in a plain map.
  The lesson was larger than the bug: a side job that a restart repeats can stop the venue for good, also by running out of memory. Catching the panic would not do, as releases abort. A small file now counts the attempts, and the fourth is not made.
- **The summary counted everything as overdue,** because it took the feature level for the date, and both were turned into text. The tutorial's first run showed it.

A test sends a random history of level 4 through real processes, kills every archive twice, and compares each close with a real `settle` of each instruction on a copy of the serial state.

## What it costs

A release build, with all nodes on 4 cores that compilers shared, so wall times vary by a factor of two. The day had 1,800,000 `instruct`s of ten brokers, and left 1,000,000 instructions open, all of them fails.

| | 5 accounts, 2 fails | 1,000,000 accounts | 10,000,000 accounts |
|---|--:|--:|--:|
| each archive's work for the record, in processor time | | 4.2 to 5.1 s | 6.3 to 6.5 s |
| the record | | 117 MB | 124 MB |
| `close-day`, which counts them at a resolver | 0.04 s | 8.5 and 8.8 s | 11 s |
| `report` for the venue | 0.1 s | 9.0 to 17.4 s | 51 to 130 s |
| `report` for one broker, with 190,000 fails | | 2.9 and 6.9 s | 11 to 23 s |

The last column misses the aim of a minute in three of four runs, and was never taken on a quiet machine. The load was 100 to 400 on 32 cores, and the nodes got about a fifth of a core each.
That day also issued cash to every account, so its log had 10,000,000 legs more. The same 10,000,000 positions alone took 2 s, and a page of 8,192 fails 0.07 to 0.3 s.

Payments at 3,000 a second, in turn without and with the venue's report running, had medians of 4.3, 5.7 and 4.9 ms without and 5.0, 5.7 and 4.2 ms with. Their p99s were 14, 63 and 29 ms without, and 17, 19 and 14 ms with. So any effect is below this machine's noise.

Of 57 variants of a calendar, as people and spreadsheets save it, 50 gave the clean file's result, and the others were refused with the cause. Of 65 of a broker's books none was misread, but an extra column was refused, which is now ignored.

## What still stands in the way

- **Totals and payments come from one pass over the day's log,** so a report grows with the day's entries that its reader sees. The venue's own report of a day of a billion would take hours. It should query [the store's tables](../docs/brokers/reports.md#querying-history-with-sql) instead.
- **200,000,000 accounts were not tried.** An archive decompresses every account to pick out a few.
- **A rule that reads another account for each instruction** costs a pass over a partition each time.
