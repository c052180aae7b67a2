# Checking level 4 where things meet

Feature level 4, `open-day` and `submit` were built side by side, and each had its own tests. This check was by somebody who wrote none of them, and looked where two of them meet.

## What was found

| fault | how it showed | mended by |
|---|---|---|
| A transfer of the venue's that failed as `day_closed` was shown to the broker who got one of its accounts only later. | the black box's recoveries | Every status but three had counted as proof that the accounts were open. Now only listed ones do, so a new status is safe unasked. |
| With the venue's key, `submit --close NAME` said "0 lines applied" of a file that had been sent `--for` a broker with no key. To send "the rest" would pay it all again. | reading, and then on real processes | It had looked only at the brokers in the list of keys. It now looks at all 65,535, which took 7 s on a busy machine, against 0.3 s. |
| `open-day` said that a closed day "is open", and waited 10 s for clerks that could not pay. | on real processes | It asks, with a dry run of `close_day`. |
| `activate 4` said nothing of a bond that had matured and was still held, which nothing would ever redeem. | on real processes | It warns. Only the operator knows whether it was paid. |
| Clerks missed a part of a late delivery under a rule. | [below](#the-clerks-rounded-books) | more guesses |

For `--close`, to require `--for` would be simpler and would also cover a run that has yet to apply its first line. But the interface makes it optional. A new read of one name across all owners would be quick, and was not built for so rare a case.

In Java, four of the client's classes have namesakes among the generated ones, so the two imports of its first example make `Transactions` ambiguous. Its page now says so.

## What held

[One script](../tests/level-4-seams/seams.py) starts a venue of 998d44d5 with waiting instructions and two killed runs of `submit`, upgrades it, and tracks its 12 bonds. It then opens 12 days, some of them 65 days apart, while:

- a node is killed every few seconds;
- four `open-day`s race, of which two are killed;
- brokers transfer, and instruct back-dated deliveries and rings;
- `close_day` races the clerks, and statements and positions are read in small pages across it;
- three runs send each file with either key, of which one is killed and one is stopped until after a `--close`.

It recovers from the ledger with an early copy of the store, from the store, and onto a new ledger. After each it holds all answers to the log, the log to `replay`, and each holder's cash to its holdings at each `coupon`. It checks which legs each broker sees.
Nothing was wrong. One run had 102,957 transactions, 90 coupons, 70 more that were `already_paid`, 1,161 claims, and 15 `settle`s that met a closed day.

By hand, on real processes:

- A late `set_date` that was applied at level 3 still gave its results at level 4, after the leader, a resolver and a gateway were killed: by id, as a first piece, on a stream, and shifted along it. A new one was `malformed`.
- Fields of level 4 were refused below it, in dry runs too.
- `prove --date` gave the same proof before and after the next day opened.
- The Go client gave all results of `level-4.jsonl`, and the Java client sent each new operation.

Execution was read against the definition once, and nothing differed. An operation has more than one encoding that decodes, such as an empty list of tagged fields, but the gateway encodes each afresh. Struck requests, `packed` on the wire and claims under rules on real processes were not tried.

## The clerks' rounded books

The random books of bonds had failed at seed 23, and were then given coupons that need no rounding. Both the test and the clerks were wrong.

Those first terms were never committed. With 100% a year paid monthly, the old judge fails seeds 73 and 91 of the first 100, which is its own fault: it excused a part that only the rounding of the price pays for, and not of a claim. It now works out what each side saves against its exact share of the whole. For funds and exact coupons that is the same rule as before.

But with that judge and monthly coupons, 5 of 3,000 books still failed. Each coupon is rounded down on what is left, so the first unit that is delivered can carry a whole unit of every coupon. At seed 145, 1 of 12 cost the seller 7, and 3 cost it 4.
The largest part was denied by a cap, the smallest was too dear, and so the bisection never began. Under a rule, clerks now also try parts at doubling distances from both ends.

| 30,000 books | failed before | with the new judge and guesses |
|---|---|---|
| exact coupons | 9 | 7 |
| rounded coupons | not run | 4 |

Seven of those are missed parts and four are overtaken ones. Six of the seven with exact coupons pass if the judge also excuses the rounding of the seller's fee, which it does not, so as to stay as strict. The other overtakings' cause was not found. Both kinds are [known issues](../docs/known-issues.md#clerks).

## The arguments that no fix is possible

| limit | verdict |
|---|---|
| A coupon that is paid by transfers with no `outside` | It holds. To guess from amounts would skip real coupons. |
| `track.jsonl` guesses each `due` | It holds, as an old `declare` names no date. An agent's `declare` between the writing and the submitting of the file is a second way to be wrong, and the guide now says so. |
| The order of instructions that were matched below level 4 | It is too strong. The state lacks that order, but the log has it, so a clerk could read history. It costs fairness among one date's instructions once, and no money. |
| A recovery cuts a request below level 4 | It holds for entries that are on the ledger already. For new ones, gateways could refuse a late `set_date` at every level, which would break programs that the level's definition still allows. Its test had been deleted, though the scene can still happen, and is back. |
| Clerks under a cap or an unbounded charge | It is a choice, and no impossibility: clerks could wait for the older one's rule, and one slow rule would then stop the rest. No balance is ever wrong. |
