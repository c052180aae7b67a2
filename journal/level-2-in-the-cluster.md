# Four things that level 2 broke outside `clearing`

## An account's broker was for ever

Gateways cached each account's broker, and the history's index assumed the same. With `set_account` the new broker would have seen the old one's entries and statements, and a gateway with a warm cache would have gone on showing new entries to the old broker.

- **Keep the moves in the state.** Execution does not know its sequence number, so a row could not say when.
- **Put the brokers into each entry.** Every transaction would pay for something that happens to few accounts.
- **List the moves in the history** (chosen). `set_account` records the former broker, and the index's manifests list each move. A gateway learns them from the entries that it reads in order, and asks an archive only across a gap.

A broker that a resolver names is true of the resolver's moment, which is later than the entry's. So the gateway learns the moves up to that moment before it keeps the answer.

## Nobody at the door knew the level

Resolvers must agree on which requests get sequence numbers, and they decide that ahead of execution. The level after a transaction depends on no other state, so the pipeline folds it as it numbers them.
Keeping it in the registry was the other choice, but then archives would have had to decode transactions that they only pass on.

A gateway hears of the level every 50 ms, so it would have refused a request sent straight after `activate` returned. Before it refuses, it now asks a resolver for a dry run of `set_feature_level`, which a resolver of 0.4 can answer too.
A file that raises the level in its first line has later requests in flight before that is executed, so a gateway that has just passed an activation on waits for it.

One request may raise the level and use it, but not in a venue that began with 0.4. An old resolver that was down at the time could not decode that request. It would leave it out, and so never meet the level that should stop it.

## A request's size bounded its block

8,000 `pay_holders` take 80 KB, and would make 8,000,000 legs and as many writes: a block several times larger than a message may be, which no archive could fetch. Requests now have a limit of 32,000 steps, even the venue's, and resolvers hold gateways to it.
For the same reason a gateway's cache of the log now weighs entries by their legs, and a recovery from the base ledger cuts each frame to the same limit.

## A transaction named its rule's arguments

A `settle` names neither asset nor amount.

- **Send executors equivalent trades.** A trade has a band, accrued interest and a least value, which an item has not, so some calls would never be made.
- **Have executors fetch the rows.** That adds a round trip, and fails for an instruction that is still in the log.
- **Send the rows with the chunk** (chosen), including those that earlier, unexecuted transactions are expected to make. The executor runs only the half of the operation that reads.

A test sends each `settle` right behind its instructions, and no rule runs on the resolver. Admission has the same problem and no rows, so it counts every item as a call to the venue's worst rule, and lets the measured time set the price.

## A first run

Once, with development builds of all 20 nodes on 11 shared cores, and `keelhaul submit` of one file each. The exports equalled `keelhaul replay`, and the chain audited.

| file | seconds |
|---|--:|
| a coupon to 1,000,000 holders | 0.7 |
| 400,000 `instruct` | 1.9 |
| 199,168 items in `settle`s of 256 | 1.2 |
| 200,500 orders | 0.7 |
| filling 200,000 of them | 0.4 |

The ledger took 7.5 bytes a transaction over the whole run. The codec has no model for the new operations, and codes their bytes against the last one of the same kind.
