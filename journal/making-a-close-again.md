# Making a close again

**The problem.** [The record of a close](keeping-a-close.md) is a pure function of the transactions, yet it was made only once, inside the archive. So it was [lost for good](bugs/closes-a-lost-record-stays-lost.md) with `closes/`, and a close that exhausted the memory ended every archive three times.
Only the chosen designs were built. The others were judged from the code.

## Where the work runs

| option | why not |
|---|---|
| A thread, with a count of crashes, as before | The archives die together, and the record is given up. |
| A child with the node's file, which opens the folder and the store itself | It would hold the store's key, miss a rotation, and have no counterpart in the simulation. |
| **A child that calls for its input, piece by piece, through a pipe** | |

The child holds no secret and opens no file. In a simulation the same job calls the same functions directly. It serves both the first making of a record and any later one.

It may take three quarters of the memory that is free as it starts, and the kernel ends it before any node. A fixed limit would be too small for one venue and no protection in another.

## What a record is made again from

| option | why not |
|---|---|
| Only from the store, so that the kept checkpoint and the waiting file could go | Each close would need the whole state. On 200,000,000 accounts a referee has 24 GiB, and an archive 8. |
| Only the accounts that are touched, as for a fresh close | Between two snapshots that is most of them, and each miss is a pass over a partition. |
| The index's balances, without execution | It has no reservations, events or instructions' terms, on which the reasons depend. |
| **The whole state, from the last sound snapshot or the start** | |

A snapshot counts if its header is the archive's own and its state has that root. Otherwise the one before it is tried. Each transaction must have its stored result.

## Who looks

One archive reads all records back as it starts and after each close, so an idle venue makes no call for it. It begins with the newest, since one pass makes all that are missing on its way. A broker's failed read puts that close first. Each other archive then waits 30 s longer than the one before, so that three seldom hold the state at once, and one with more memory gets its turn.

A missing record is `unavailable`. It is `not_found` only once an attempt has met a hole in the tables that the archive cannot fill.

## A wrong guess

At first, work that failed was left to the remaker as soon as any close was overdue. A test with a refusing store then lost one of 16 records from the disk. The failure was [false damage](bugs/closes-unwritten-blocks-pass-for-damage.md), which the endless retries had hidden. Work is now left only after it has failed for 30 s.

## What it costs

- A process for each close, which compiles the rules that it needs again.
- Two records, of 5,000 and 10,000 open instructions, were back 4.7 s after their folder was deleted, byte for byte. That was from the start, with 409,000 transactions and 3,000,000 accounts, in a development build on four busy cores.
- After an upgrade, one archive executes as much of the history as lies between each close without a record and its snapshot.

## What is left

An archive's machine that lacks a referee's memory cannot make an old record of a large book. The alert then asks for that. While a record is being made, a broker's call for it waits 4 s for its `unavailable`, and holds one of that broker's lookups meanwhile.
