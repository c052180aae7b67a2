# A file that was still being copied paid 12.00 for 1250.00

**Found by** two independent tests, of files and of the clients, by models.

**How it showed.** The file ended within an amount. `submit` paid the digits that it had, and refused the whole file afterwards, as it differed from what was applied.

**Cause.** The reader added the missing line end itself, and allowed short rows, so a cut row looked whole.

**Fix.** A last row with no line end is asked, column by column, whether more bytes could change it. That covers the cell in which it ends, and each optional field that it does not reach: a `capture` that is cut before its amount would take everything.
Two guesses were wrong. We took an amount with all its decimals for finished, but `12.50` is how `12.500,00` begins. And we took `cash_amount` for required wherever it is allowed, until the property of prefixes cut an `instruct` before it, and delivered free of payment.

**Test.** `any_prefix_gives_its_true_first_rows_or_is_refused` in [properties.rs](../../crates/cli/src/sheet/tests/properties.rs), `a_last_row_needs_a_line_end_only_if_more_bytes_could_change_it` in [cases.rs](../../crates/cli/src/sheet/tests/cases.rs), and `a_file_that_is_cut_within_an_amount_pays_nothing_until_it_is_whole` in [sheets.rs](../../crates/cli/tests/api/sheets.rs).

**Cost.** Some whole files need a line end added. A cut `reference` or `memo` is still sent as it stands.
