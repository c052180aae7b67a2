# A CSV row is a JSON object, spelled for people

**The problem.** A back office keeps its payments in a spreadsheet, in euros, with symbols and its own account names. `submit` took only JSON Lines with ids and cents, and the console showed €105,752.42 as `EUR 10,575,242`.

## Where CSV is translated

| option | for | against |
|---|---|---|
| A reader for each operation | the quickest | names every operation again, and checks it a second time |
| Cells as a new kind of value inside the JSON reader | no text in between | puts symbols and account names into the crate that defines transactions, on the gateways' hot path |
| **Each row is rewritten as JSON, and parsed as any line is** | one check, and a new operation needs no code | a second parse |

Only the third was built. The table of operations now lists every field with its type, which gives the columns, and replaced the list of names that the JSON reader kept by hand.
A type does not say whether an amount is of the asset or of its cash, so that goes by the field's name, and a test fails for a name that has no answer.

`keelhaul replay` of a million transfers with references, alternately, in a development build (`opt-level` 1) on a machine with a load of 80 on 32 cores:

| file | size | three runs |
|---|--:|---|
| CSV | 46 MB | 3.3, 4.3 and 3.9 s |
| JSON Lines | 95 MB | 1.5, 1.6 and 1.7 s |

Both gave the same root. `submit` reads a file twice, so CSV costs it about 5 s more for a million rows in that build. A release build was not measured.

## What is never guessed

| question | options | choice |
|---|---|---|
| Is `1,234` a thousand? | Go by the delimiter; go by the other rows; refuse | Refuse. Going by other rows would let an added row change what an applied one means. Bond prices such as `99,125` are common, but no per cent is in the thousands, so those pass. |
| Is `12` an account's name or its id? | The name, and else the id; always mark ids | The first, unless some name is a number. A spreadsheet strips the zeros off `0012`, and the payment would go to account 12. Then ids need a `#`. |
| What unit has the amount of a `capture`, which names no asset? | Look the reservation up; have the cell say | The cell says. The reservation may be gone in a second run, which must read the file as the first did. The command, which sends one, does check it while it exists. |
| What if an asset has no decimals when a result is written? | Fail; write the bare number; say the unit | `1250 smallest units`. The payment is made by then, and a bare number in that column would read as whole units. |

A resend stays exactly-once with no new mechanism, since a stream compares transactions. A row's meaning depends only on symbols and decimals, which never change, and on the file of accounts. If that changes an applied row, the run is refused.

## What was tried on it

Of 75 variants of one file, as people and spreadsheets save it, 45 gave the clean file's result, 29 were refused with the cause, and one had no rows. None was misread.
[One rule for CSV](one-rule-for-csv.md) has since replaced the reader. Three of the refused forms were ordinary: lines that end in a lone CR, exponents, and an extra column. A spreadsheet rounds what it shows with an exponent, and an unknown column may be a misspelt `amount` of a `capture`, which would then take all.
