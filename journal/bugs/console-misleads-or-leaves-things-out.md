# The console showed wrong amounts and states, and missed references

**Found by** an independent test in a real browser, as an operator and a broker, by a model, on aaf7d2d3.

| it showed | cause | now |
|---|---|---|
| "4,987,650 GBP" for cash without `decimals` | The totals put the symbol after a figure of their own making. | "smallest units of GBP" |
| "settled" for an open instruction, and its part in smallest units | A `settle` says neither what is left nor which asset it moves. | A step is a part unless the instruction's end or a new `instruct` follows it. The asset comes from the delivery. |
| no unpaid coupon under "All that is unsettled" | It read only instructions. | It lists what `close-day` lists. |
| no overdue instruction beside 33,000 others | They were asked for only if the first 30,000 held one. | A search of their own goes on by a page at each refresh. |
| nothing for `INV/2027/17`, `A1001` or `20270104001` | References were tried only if no other reading made a card, and "not found" is a card. | They are always tried. |
| 127.7 for 127.76 on a phone, and no mark for overdue | Cells did not wrap, and the date's column is hidden there. | Names break, figures do not, and the row says "overdue". |
| a green header on a closed day | No read says that the day is closed. | It asks whether the day's statement is `provisional`. |
| half an alarm, beside "Time to drain: under 1 s" | One line, and a second list of what stops settlement. | Three lines of a fixed height, and one list. |

**Wrong guesses.** One request for the overdue seemed enough, but on busy cores a page ends after 2 s with nothing in it, and the new test failed. Letting every cell break anywhere passed the tests, and a picture showed "deli very" and "overd ue".

A later independent test, by a model, broke two of the fixes. A closed day was first found by a dry run, which a read-only key may not make. And the terms that were added for an ended instruction showed the buyer's cash where the seller's was paid, so cash is now shown only if the halves agree.

**Not done.** A total's count still links to a list of every currency, and a coupon's line does not name its bond.

**Tests.** [console_day.rs](../../crates/cli/tests/newcomer/console_day.rs), and the lost shard in [console_emergencies.rs](../../crates/cli/tests/newcomer/console_emergencies.rs), all in Chromium.

**Cost.** An open page on a busy venue asks for one line of a statement up to once a second, and a search makes one more read of the index.
