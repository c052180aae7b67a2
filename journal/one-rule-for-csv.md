# One rule for CSV

**The problem.** Independent tests, by models, got wrong payments with exit code 0 from five ordinary files: [a German `25.000`](bugs/csv-thousands-are-paid-as-decimals.md), [an unquoted `1,250.00 €`](bugs/csv-amount-with-a-currency-sign-is-paid-short.md),
[a file that was still being copied](bugs/csv-cut-file-pays-part-of-an-amount.md), [an open quote](bugs/csv-stray-quote-swallows-rows.md) and [rows above the header](bugs/csv-rows-above-the-header-are-dropped.md). Each came from a guess, and the last fix had added one.

**The rule.** A file is read only if it can mean just one thing. [`Rows`](../crates/cli/src/sheet/rows.rs) asks three questions of every kind of file, and each kind answers for its own columns:
could this line be a row, could these two cells be one amount, and could more bytes change this cell?

## The options

Only the last in each row was built. The others fail on a case, so they have no numbers.

| question | rejected | chosen |
|---|---|---|
| Who cuts the cells? | The `csv` crate, with a check beside it. It hides whether a cell had quotes and whether a row had a line end, so the check would be a second parser. | A state machine of five states |
| What is `25.000`? | Go by the delimiter: LibreOffice saves commas in every locale. Go by other rows: a file may have no other mark, and an added row would change an applied one. An option for the notation: it is one more thing to get wrong, by a factor of 1,000. | Refuse it, and write `1.5000` |
| Is a last row with no line end whole? | Always refuse it: people type such files. Leave it for the next run: the command would succeed without a payment. Compare its length with the header's: the last column can be cut, and short rows are ordinary. | Refuse it if more bytes could change it |
| Is `12,50` one amount? | Refuse short rows: one that spills has the header's length. Ask whether the joined amount is valid: `1,250.00 €` is not. | Go by the halves' shape, and by [the row's](#what-rules-a-spill-out) |
| Is a line above the header a title? | Refuse one with several cells: `Exported,2027-01-14` is a title. | Refuse it if it could be a row |
| May a cell have line breaks? | Never: addresses and wrapped headings have them. | Unless two of its lines could be rows |

The shape of halves is the one judgement that is left. `500,4711`, `500,17/2027` and `500,4 January 2027` are two cells.

## What rules a spill out

At first a row was refused only if it was valid with the halves joined. Two repairs widened that search, and [a second wrong cell](bugs/csv-row-with-two-faults-is-paid-short.md) still got past it. The wrong guess was that a reading with a fault cannot be the one that was meant.

| option | against |
|---|---|
| Allow one more fault in the joined row | Two get past it. |
| Refuse every pair of halves | `100,100` as a quantity and a price, and every whole amount before a short account id |
| Refuse unless the last cell is required | `500,10,20,EUR,INV-17` under `amount,from,to,asset,reference` |
| **The same, or unless the `op`, the `asset` or the `settle_date` comes later** | The first three of the refusals below |

A spill of any size moves the row's last cell to the right, so if that cell is required, the joined row lacks a field. And a symbol that is no account's name was not meant for the column before. Neither depends on what the other cells hold.

## Refusals that stay

An independent test, by a model, called these ordinary. Each has a second reading, in which accepting it loses money or a day.

| refused | its twin |
|---|---|
| `500,20,INV-17` under `amount,to,reference` | `1,250,Smyth` |
| `1000,99,T-1` under `quantity,price,reference` | `1000,50,99 €` |
| `500;2027.01` | `12;50.00`, with a stray delimiter |
| `500,123 Main Street,Rent`, `500,3 months rent` | `1,250 US dollars,INV-17` and `12,5 euros net` in a short row. Counting the words was tried, and [paid short](bugs/csv-split-amount-is-still-paid-short.md). |
| `500,27A`, `500,100-A`, `500,1st`, `500,5%` | `12,50F`, `1,250-EUR`, `1,5m`, `99,5%`. Only a list of all that people write after a number could tell them apart. |
| `500, 17` | `12, 50`, typed with a space |
| The titles `Order, Monday` and `Transfer,2027-01-04` | A row whose other cells are wrong or missing |
| The title `Bank,OP` | A header with a wrong column. Looking further for a better one [dropped rows](bugs/csv-rows-before-a-second-header-are-dropped.md). |
| The title `As of 4 January` in a calendar's column `closed` | `Friday 26 March` |

A row's length decides nothing, since a short row that spills is as long as a full one. Quotes or `.00` on the amount settle each of the first six.

## What was tried on it

[The properties](../crates/cli/src/sheet/tests/properties.rs) run on seeded sheets of all four kinds, saved with seven notations, three delimiters, three line ends and five forms of date. They cover every prefix, every place for a stray quote or delimiter, and each row moved above the header.
They found one fault in the new reader: it took `cash_amount` for required, and so read an `instruct` that was cut before it as free of payment.
[The manual](../docs/reference/csv.md#damage-that-cannot-be-noticed) lists the damage that leaves another valid file.

[The fuzz target](../tests/fuzz/fuzz_targets/csv.rs) found nothing in 540,000 runs, which took five minutes.

Of 249 variants of four files, as people and spreadsheets save them, none was misread. The ordinary forms that were refused are exponents, an unknown column among transactions, and a list of accounts that ends in an id with no line end.

## Time

Processor seconds of `keelhaul replay`, alternately, on a busy machine:

| file | before | after |
|---|---|---|
| a million transfers, both in development builds | 4.2, 5.3, 5.5 | 4.3, 5.1, 4.6 |
| 40,000 listings and 20,000 transfers with `amount` before `from`; a release build before, and a development build after | 5.5, 3.7, 3.9 | 0.5, 0.3, 0.4 |
