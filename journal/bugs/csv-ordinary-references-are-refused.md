# `500;2027.01` was refused

**Found by** an independent test of the strict reader of CSV, by a model.

**How it showed.** A spreadsheet's file with a whole amount before such a reference was refused as one number.

**Cause.** The check for a stray delimiter within an amount ran on every row, though no number is written with a semicolon or a tab.

**Fix.** Between those, a row as long as the header is read as it stands. Between commas, `500,123 Main Street`, `500,100-A` and `500,27A` [stay refused](../one-rule-for-csv.md#refusals-that-stay).

**Test.** `a_full_row_between_semicolons_or_tabs_may_have_any_reference` in [properties.rs](../../crates/cli/src/sheet/tests/properties.rs).

**Cost.** A stray semicolon within `1250.00`, in a row that was exactly one cell short, is no longer noticed, as one within `1250` never was. It gives the very bytes of the ordinary row. That paid short, so [this fix was undone](csv-row-with-two-faults-is-paid-short.md), with its test.
