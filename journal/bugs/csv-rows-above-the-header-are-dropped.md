# Payments above the header were dropped, and a title was taken for the header

**Found by** a review of the code and an independent test of files, by models.

**How it showed.** A sheet that was sorted with its header lost the rows above it, with exit code 0. The title `Name,Alder` became the header of a list of accounts. And a calendar read `Friday,03/26/2027` as every Friday.

**Cause.** The header was the first row with one column's name, and all above it was skipped unread. The calendar noticed only the dates that it could read.

**Fix.** Each kind of file says which columns it needs, and what could be a row. The header has all of those, and a title that could be a row is refused. The calendar refuses whatever looks like a date in another column.

**Test.** `a_row_above_the_header_is_refused` in [properties.rs](../../crates/cli/src/sheet/tests/properties.rs), `books_and_names_may_have_titles_and_other_columns` in [cases.rs](../../crates/cli/src/sheet/tests/cases.rs), and the test in [calendar.rs](../../crates/cli/src/sheet/calendar.rs).

**Cost.** The title `Year,2027` above a list of accounts is refused, as it could name account 2027.
