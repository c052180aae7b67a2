# `1,250,Smith` and `12;50.00` were paid short

**Found by** an independent test of the second repair of CSV, by a model.

**How it showed.** Under `amount,to,reference`, `1,250,Smith` paid 1.00 to account 250 if no account was called Smith. Under `amount;reference;memo`, `12;50.00;INV-17` paid 12.00. So did `1,250-BUND31` and `1234,567` pay their first half, and a `count` of `1,000` was 1.

**Cause.** A spill was refused only if the joined row was valid. But a spill moves the next wrong cell into a note, which takes anything, so the second fault hid the first. Full rows between semicolons were not checked at all.

**Fix.** [No cell's fault counts as evidence any more](../one-rule-for-csv.md#what-rules-a-spill-out). The search over joined readings is deleted, and so is the exception for semicolons.

**Test.** `an_amount_with_a_comma_and_no_quotes_is_refused_whatever_another_cell_holds` in [properties.rs](../../crates/cli/src/sheet/tests/properties.rs), and two tests of [cases.rs](../../crates/cli/src/sheet/tests/cases.rs), for what is refused and what is still read.

**Cost.** `500,20,INV-17` under `amount,to,reference`, `1000,99,T-1` under `quantity,price,reference` and `500;2027.01` need `.00` on the first cell. Each has the very shape of a row that was paid short.

**The fix's own bug.** An independent test, by a model, reserved 1.00 with `1,250,,7` under `amount,reference,ref,common_ref`. The spill moved the `ref` into `common_ref`, which counted as required too. Neither now vouches for a row if the header has both. The case is in the same test.
