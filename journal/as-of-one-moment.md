# The book as of one moment

**The problem.** A broker queried 100,000 accounts, got them at ten sequence numbers, and its cash was 2,285 cents out. A register of holders, made with SQL too early, missed a transfer and still added up.
We want any past moment, all 500,000,000 positions in 5 minutes, a small list in seconds, and no payment delayed.

## Where the answer comes from

Only the last was built. The others' figures are estimates.

| option | why not, or why |
|---|---|
| Versions of the state on a resolver | Only recent moments. A walk of 200,000,000 accounts takes the executing thread 10 s or more, even for one asset, and an open moment taxes every write. |
| A snapshot, and the log executed again up to the moment | Each moment needs 10 GiB and minutes, even for the smallest broker. Snapshots are thinned out, and are in order of partition. |
| A snapshot plus the legs since, merged into a file | One job and 6 GB for each moment that anybody names, and a cursor that dies with its archive. |
| **The sum of the index's lines** | Chosen. The index is in order of account, covers 0.4's history, survives recoveries, and proves itself. A page needs no state, so any archive gives the next. |

The lines alone left three gaps, and each got a table.

| gap | table | turned down |
|---|---|---|
| One asset's holders cost a scan of everything. | `holdings`: each run's sums by asset, with one row for a whole `issue` | A second copy of the lines by asset, which would add 500,000,000 rows to the loading of the book. |
| The scan grows with the history, by billions of lines a day. | `totals`, from level 3 on | Totals in every run: in the small ones few lines are of the same balance. |
| Marks were in no index, and the state has only today's. | `marks` | Sending every `set_price` to all feeds. That changes what 0.4's clients get, and still gives no past mark. It is an option of the feed instead. |

## Small decisions

- **The cursor holds the moment.** A caller that forgot to repeat `at` would otherwise make the very mistake that this is to end.
- **A date that has not closed is refused,** where a statement gives the day so far.
- **An agent must be the agent both then and now.** The history does not say when an issuer was frozen, and a former agent may have been removed for cause. The cursor also holds whose list it is, so a register never turns into a broker's own part halfway.
- **Openings got no numbers.** A manifest of 0.4 has none, so they must be counted in `transactions/` anyway, and one mechanism is enough. Positions do not need them: an account that is not open holds nothing.
