# An event remembers paid ranges, not paid holders

## The problem

`declare` fixes what 20,000,000 holders are owed, and may not visit them. Neither may the event's end. Saving a balance when it first changes solves the start. But something must also say who has been paid,
or a second `pay_holders` over the same accounts pays twice, and that record cannot be cleared at the end.

## The options

Only the last was built. The figures of the others are arithmetic.

| who has been paid is kept as | left after a coupon to 20,000,000 neighbours | left after every bond of a book with a billion balances has paid once |
|---|--:|--:|
| a row for each holder, with the event's number | 20,000,000 rows | up to a billion rows, at about 96 bytes each |
| a bitmap for each 1,024 accounts | 20,000 rows | nearly as many, since most assets' holders lie far apart |
| ranges that are joined where they touch | 1 row | nearly as many, for the same reason |
| the same, and each `pay_holders` removes 32 old ranges | none | none, once later payments have collected them |

The first is the obvious one, and would have more than doubled the state. We took ranges to be enough until we counted the third column.

An account that held nothing at the `declare` and buys afterwards is a paid range of one. So a saved entitlement is always above 0, and is always removed by the payment that ends the event. Only ranges can be left over.
Garbage is listed across all assets, because a redeemed bond never has another event to clean up after its last.

## What it costs

The root now depends on the order of transactions: on whether a balance changed during an event, and on how far collection has come. Auditors execute the same sequence, so nothing relied on that,
but an outside implementation of the root must follow [the rules](../docs/reference/state-root.md#entitlements) to the letter. Writing the script for it showed that "when a balance first changes" was not exact enough.
A group that moved a bond away and back saved an entitlement, and a ring in a `settle` did not. Both now go by the net change.

Paying takes 82 ns a holder when nobody has traded, as it then touches no row for any holder, and 439 ns after as many trades as there are holders ([the runs](keyed-rows.md#what-the-operations-take)).
A property test compares every payout with a plain copy of the register, taken at the `declare`.
