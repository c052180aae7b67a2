# A coupon paid large holders more than the bond's terms give

**Found by** an independent test of the books, by a model.

**How it showed.** At 4% a year, paid monthly, 10,000,000,199 got 33,333,334 in place of 33,333,333.

**Cause.** A `declare` took its rate in parts of 10^12, and a 300th is no such number. `open-day` rounded it up, so that round holdings lost nothing.

**Fix.** The venue's `declare` takes an optional denominator, `per`, which a new table keeps while the event lasts. The schedule works in exact fractions.
`open-day` states `per` only if the rounding, times the bond's supply, could reach a whole unit of some holding. A transaction without the field has its old bytes, result and root.

**Options that lost.**

| option | why not |
|---|---|
| Round down, or to the nearest | 3,000,000 then gets 9,999. No rate of 12 digits suits both that holding and the large one. |
| Take the excess back by transfers | They cannot depend on the `declare`'s result, and fail for a frozen holder. |
| The field at level 2, refused while a node of an older version is up | We did this first. An independent test, by a model, brought back an older referee that had been down, and it halted the venue over a true batch. Two builds can also share a version. |
| Level 3, activated only by the operator | A venue at level 2 could not pay such a bond until then. |

**Tests.** `a_rate_that_is_no_finite_decimal_pays_large_and_round_holdings_exactly` in [open_day.rs](../../crates/cli/tests/api/open_day.rs), and a property test in [schedule.rs](../../crates/core/clearing/src/schedule.rs).

**Cost.** Feature level 3, with a new encoding and a new table. `open-day --confirm` activates it the first time that it needs `per`, and older nodes and auditors stop there.
