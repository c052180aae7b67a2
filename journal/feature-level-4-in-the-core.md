# Feature level 4 in the core

**The problem.** The state did not say which of a bond's coupons were paid, and a `declare` did not say which one it paid. So `open-day` inferred both from history, and two known bugs paid a coupon twice.
A restarted clerk had a problem of the same kind: the order of matching was in no state, so it served instructions by key. [Level 4](../docs/reference/level-4.md) makes both facts of the state, and the closed day too.

The design was fixed before the code. [A model](../tests/coupon-model/model.py) of one bond, in which anybody sends anything at any time, holds in 85,934 states, and each of six weakened variants fails. It has no amounts and no pledges.
So [a seeded test](../crates/core/state/tests/state/level_4.rs) does the same to the real code, with both, in 600 lives of a bond. This entry is about where the new state went. **Nothing here was timed,** so the costs below are counted from the code.

## Where a bond's `due` lives

Every trade must know whether its bond is overdue.

| option | |
|---|---|
| A table of its own | No stored format changes. But each trade of a bond would look up a second row. |
| In the lifecycle's row | Most bonds have no such row, and a trade skips it. With a `due` they all would, and every trade would decode up to 192 bytes. |
| **In the asset's record** | A trade has that already. But the record is stored in blocks and snapshots, by position. |

A second variant of `Write` for longer records would have needed an arm in about ten matches, and another form of each answer that carries an asset.
Instead the record's last field says whether more follows: `charge_max` is an amount, so its top bit was never set. An asset with nothing of level 4 keeps its bytes and its hash, and the others pay up to 9 more bytes for that bit.

## The closed day

A row would have cost nothing in a venue that never closes a day. But a table once used is searched for good, so every transfer of a venue that does close would have paid for a lookup. It is a flag in the catalog, which a transfer reads once.

Its write names the date, and there is no write that opens. The engine restates the date after a failed `set_date`, to mark the batch's end, so a write of the date must not open anything unless the date differs.
With the date in the write, an executor that is shown a later `set_date` ahead of its shard also needs no other news.

## The order of matching

The plan was a table of numbers beside the instructions. That is a second row to write, hash and remove for each, one more for clerks to load, and one more to send to executors, since a claim changes what later items' rules see.
The number is at the end of the instruction's own row instead, and takes no bytes if there is none. The counter is one row, and only its increment reads it, so that matches can later run in parallel.

## Unique symbols

`list_asset` must now find a symbol among a million assets. The resolver had an index for its reads. It moved into the catalog, which costs every holder of a state 8 bytes an asset before the tree's overhead, and the resolver's own is gone.

## What the clerks had assumed

A clerk tries a `settle` with the code that executes it, so claims and overdue bonds came for free. Four of its shortcuts did not:

- An instruction that lacks only funds watches no date, since no date could change its legs. A claim does: the buyer needs less. Each new date, and each `track` from a past date, now wakes those that have a claim.
- Only a rule's charge took cash from a seller. An older instruction now also keeps the cash for its claim from younger ones.
- The search for a part guessed from the seller's securities and the buyer's cash. If a claim made the seller's cash the limit, and a rule forbade small parts, no guess worked. The search for a net usually finds that part instead, so a first test of it passed without the fix. The 500 random books of the test missed that, and 30,000 showed it.
  With a guess from the seller's cash, 9 of those fail instead of 13. All 9 are in the bond that has a fee, and those that we worked through need the fee's rounding. Of 30,000 books of funds, 1 fails.
- The date was read only if the feed had not shown it. But a `set_date` to the same date leaves a closed day closed, and does not say so. It is now always read once.

**A wrong guess.** The random books first had coupons of 8% a month on up to 16 units, and failed at seed 23: a part of 4 could settle, though the whole's price said that the buyer could afford less. Three coupons were each rounded, which paid for it.
Clerks already owe no part that only rounding pays for, but the judge could recognise that only for the price. The books now have coupons of 100%, so no claim is rounded. A buyer who is short by less than one unit for each coupon may therefore wait.
That hid a fault of the clerks, and [the rounded books are back](checking-level-4.md#the-clerks-rounded-books).

## What was left

Executors are shown a `set_date` ahead of their shard, but not a `coupon`, whose success depends on the issuer's cash. Until the shard catches up they take that bond for overdue and call no rule, so the resolver runs those calls itself.
That concerns the few bonds that pay on one day, for as long as a shard lags.

## The workloads

The first hostile traffic of level 4 made only 32 claims in 40,000 transactions: bonds were suspended for much of the time, and the rings of level 2 seldom settle. It got a plain story of one late delivery, and its date jumps less. 240 seeds of the simulation beyond those of the tests then passed, 180 of them at level 4.

`depository` declared 100 coupons on random bonds, and its date stood still. Now a day passes in each cycle. With 300,000 accounts and a cycle of 100,000 transactions, four days had 2,191 coupons, and all were `ok`.
By its sizes a traded bond's pot would have been about 50 times its issuer's cash, as 2,000 omnibus accounts each held as much of the bond as of cash. At level 4 that would suspend it for good, so they now hold a thousandth.
