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

The next checkpoint waits for the record, for up to 60 s. That is all the durability it needs: a restart reads the blocks after its checkpoint, and so finds the close again. All archives do the same work, and write the same bytes.

## What failed

- **Rows were first kept in a `State` without accounts,** which allows a row only for an open account. The worker's panic ended all three archives, and would have again at each restart. So rows are in a plain map.
  The lesson was larger than the bug: a side job that a restart repeats can stop the venue for good, also by running out of memory. Catching the panic would not do, as releases abort. A small file now counts the attempts, and the fourth is not made.
- **The summary counted everything as overdue,** because it took the feature level for the date, and both were turned into text. The tutorial's first run showed it.

A test sends a random history of level 4 through real processes, kills every archive twice, and compares each close with a real `settle` of each instruction on a copy of the serial state.
