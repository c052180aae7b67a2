# One stray quote dropped all later rows

**Found by** two independent tests, of files and of the books, by models.

**How it showed.** A quote that was never closed took the rest of the file into one cell: `submit --strict` sent 2 of 5 rows, and a calendar lost its holidays. In a large file it exhausted the memory. After a space a quote was text, so ` "Rent, March"` filled two columns.

**Cause.** The `csv` crate accepts any quoting, and has no bound on a row.

**Fix.** A strict reader of our own replaces it, with the bound of a line of JSON. Two stray quotes make a well-formed cell, so a record with line breaks is refused if two of its lines could be rows.

**Test.** `any_stray_quote_gives_the_true_rows_or_is_refused` and `two_stray_quotes_hide_no_row` in [properties.rs](../../crates/cli/src/sheet/tests/properties.rs), and `quotes_are_strict_and_may_have_spaces_around_them` and `an_endless_row_is_refused` in [cases.rs](../../crates/cli/src/sheet/tests/cases.rs).

**Cost.** A typed `5" disk` needs quotes. Spreadsheets write them.
