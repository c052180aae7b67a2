# Rows before a second header were dropped

**Found by** an independent test of the strict reader of CSV, by a model.

**How it showed.** In two joined files, a payment with a mistyped `op` vanished with exit code 0. Under the title `Bank,OP` a valid one did.

**Cause.** The header was the last one before the first row that was recognised, so that a title could hold the columns' names. All above it was a title.

**Fix.** The first line with the required columns is the header, and the search for a later one is deleted. Above it, a line with an account and an amount is a row whatever its `op` says, and so is a row with another delimiter, or one of books with one wrong name.

**Test.** `no_line_under_a_header_is_skipped_when_the_header_comes_again` in [properties.rs](../../crates/cli/src/sheet/tests/properties.rs), and `a_mistyped_row_is_no_title` in [cases.rs](../../crates/cli/src/sheet/tests/cases.rs). The earlier properties never repeated a header.

**Cost.** A title with a cell `OP`, or `Closed` in a calendar, is taken for the header, and the file is refused.
