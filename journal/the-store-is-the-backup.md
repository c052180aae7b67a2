# The store is the backup

Since 0.3 every venue has a store, and `recover` [works in another way](recovering-into-a-new-backup.md). What is copied, and why, still stands.

*Since version 0.3 every venue has a store, and [the backup is checked, and is an archive's only way to mend itself](one-way-to-mend.md).*

**The problem.** Nothing survived the loss of all three archives once the log was pruned, or of a majority of the sequencers. The base ledger has
every transaction, but hours late, and it knows nothing of streams or keys. Worse, headers go ahead of bodies, so a venue that lost its disks
could be bound for ever to roots whose transactions nobody had.

**What to copy.**

| | for | against |
|---|---|---|
| whole blocks, with their writes | A recovery executes nothing. | The writes are larger than the history, and an archive deletes them at each checkpoint. It would have to keep them through any outage of the store, or leave holes. |
| the Parquet tables, which are stored anyway | Nothing more to upload. | They are a minute late, and lack the entries that hold no transaction: seals, keys and halts. |
| **the history files and the headers, as bytes** | They are alike on all archives, so any may upload, two at once do no harm, and each record carries its own checksum. | A recovery executes the log again from the last snapshot. |

We chose by these arguments, and built only the last. A snapshot is made for about every 5,000,000 transactions at 3,000,000 accounts, which bounds what is
executed again. One object is written a second, and one at once for each new header, because a poster gets no header before it is there.

**Refilling the archives from a resolver** was our first plan for the loss of all archives, as the resolvers still have the state. It does not
work. A resolver has the state of *now*, and the chain needs a root for each batch since the last one that was anchored, and the transactions of
each since the last one that was published. Those take the state and the registry of an *earlier* moment. We looked at four ways to have that:

- Resolvers keep the old value of every write. That is a cost on every transaction, for a day that may never come.
- Resolvers hold an old checkpoint in memory. A restarted one has none that is old enough until the backlog has drained.
- Archives take the present state, and go on with a hole. Trading goes on, but nothing can ever be settled again.
- The earlier moment is a snapshot in the store, and the log is never pruned beyond it.

The last needs nothing new. An archive that neither its peers nor the log can help loads that snapshot and the history before it, and a resolver goes
back and executes the log for it, while the other resolver serves.

**A venue without a store** at first had no way back, and never served again after losing its archives. What it lacks is not the state but that earlier moment, and there is one earlier moment
that needs no storing: the empty state before the first entry. So its log is now never pruned. That is the same rule as above, with no snapshot, and took one line.
The price is 7 GB on each sequencer for a day of 400,000,000 transactions, beside the 24 GB of tables and index that such a venue already keeps for ever in each archive's private store, and a refill that executes
everything again. We did not make `init` demand a choice, because existing scripts depend on its command line. It says what it does, and a setting turns it off.

**`keelhaul recover`** treats the download as one more archive's folder, and takes each record from whichever source has it intact. It does not execute
anything. Equal transactions on an equal state give equal roots, so it is enough to check the checkpoint's root, and the hash of each later batch's
transactions against the ledger's headers.

- *A log's uncommitted end is kept.* A follower learns of a commit late, so its last entries may have been acknowledged. No broker was told that they
  failed, since a gateway refuses only what it never sent.
- *The ledger is read without being started.* Under `up` it stops with the venue, and starting it would change its folders even when the recovery then
  refuses. Its replicas run inside the command, on copy-on-write views of their disks, with a clock on which no slot ends.
- *Fencing* is one number, the generation. It is mixed into the secret of the links, the name that owns the store, and the stamp on each folder.

**What went wrong.**

- Pruning the log only up to a snapshot would have let it grow all weekend, since reads add entries to the log but no transactions, and snapshots were due by
  transactions. They are now also due by entries and by bytes.
- Resolvers came to check each request against a proof of its key, which blocks leave out so that no store holds any. A recovered log would then have been
  executed as if every request were unauthorized. It now marks its bundles as checked.
- We first bounded the recovery's end by the backup's own. If the backup's last objects are lost, the Parquet tables can be further on, so it checks those too.

**How it is tested.** The simulation wipes all archives and takes the store away, among its other faults. `keelhaul chaos` destroys disks and kills
`recover` again and again until one run finishes. [These tests](../crates/cli/tests/operations/recovery) cover the refusals and the fencing.
[A day's backlog](a-days-backlog.md) has the times.
