# A back office tries CSV and references

CSV, whole units and references were used as a broker would use them, by a tester who had written none of it. Three faults were mended.

## A wrong symbol scaled an amount

`capture` names no asset, so its cell says the unit. Nothing checked it: `1 GROWTH`, a fund with three decimals, captured 10.00 of a reservation in euros.

| option | against |
|---|---|
| Take only smallest units there | The contract has whole units in all of CSV. |
| Scale by the reservation's own asset | It may be gone in a second run, which must read the file as the first did. |
| **Scale by the symbol, and check it apart** | A lookup for each account or instruction. |

The item's asset is the one at the venue, or that of an earlier row. Such a row may fail, because the `ref` is taken, so all of these must agree, and otherwise the file is refused.
An applied row is excused, as the stream compares it. How far the stream has come is asked after the lookup, since a killed run's last request can land in between.
An authority's `limit` has no asset: it counts any cash. So only a bond's or a fund's symbol can be refused there.

One gap is left. Between the check and the row, the item could be closed and another opened under its `ref`. Only an `asset` in the transaction would close that.

## `1,234` paid 1, with the reference 234

The first idea was to refuse rows that are shorter than the header. That is not enough: a row that spills one cell and omits one has just the header's length.

So a row is read a second time without the cell after a whole amount. If that is valid too, it has two readings, and is refused. `100,100` as a quantity and a price passes, since the other reading has no price.

At first a row with all the header's cells was let through unless it looked like thousands, since spreadsheets save `500,17`. So a typed `12,50` that filled its row still paid 12, and so did `1 234,50` in any row.
Those guesses are gone: the second reading joins the two cells, and the parser of amounts says whether that is a number of the asset. The price is that a saved 500 before the reference 17 is refused until it says `500.00`. Before 2027 it passes, as euros have no such decimals.

## `EUR ` was exported as `EUR`

A symbol may end in a space, and a reader trims cells. So that asset's rows were read as another's. It is now written by its id.

## What held

| tried, on real processes | result |
|---|---|
| 60,000 rows with numeric account names, beside 608 requests of another broker. Seven runs were killed, each with a node: the three sequencers, an archive, a resolver, a gateway and an executor. | Each row was applied once, in order, with its own memo. The results were those of `replay`, and the log gave one root as CSV and as JSON. 2,596 rows were `ok`, and the rest lacked funds. |
| The same file with another file of accounts | Refused, and its results were kept. |
| A search of the venue's folder for the memos | Only the sequencers, the archives, the backup and the tables had them. |
| `recover` from the store | Lookups found the references, a resend applied nothing, and one changed memo was a conflict. |
| `recover` from the ledger alone, and then from that venue's store | The notes were gone, as documented. A resend applied nothing, with the same results. |
| 36,000 transactions, some with notes, in requests that were too costly: by Python under an id and on a stream, and by `submit` | Each note stayed on its transaction, and repeats that were cut elsewhere matched. |
| Five brokers' lookups, logs, feeds and statements, around `set_account`, a charge, `atomic`, `instruct`, `settle` and `capture` | No leak. A note stays with the broker that carried the account at the time. |
| The references `.`, `..`, `a/../b` and `%2E` | Found. |
| 7,900 of the longest notes, beside 2 MB of rules | `too_large`. With 3,000 it passed. |
| Funds of 0 and 18 decimals in cash of 18 and 0, with `rate` and `per` | Exact, or refused with the limit or the step. |
| Listings that fail, or whose id or symbol is taken | The venue's decimals were used, or the file was refused. |
| Formulas as symbols, account names, references and memos | None in any of the five exports. |

A file whose listing failed cannot be sent again once that asset is listed with other decimals. Its amounts then differ, so it is a conflict, and nothing is applied.
The pieces of the Go and Java clients were only read.
