# 25,000 units of a fund were moved as 25

**Found by** an independent test of the files that people write, by a model.

**How it showed.** LibreOffice in German saves 25,000 as `25.000`, with commas between the cells. The transfer was `ok`, for 25 units. Commands read `1.500 KWD` by the same guess.

**Cause.** Commas between cells were taken for proof of decimal points.

**Fix.** The guess is gone, from files and commands, as part of [one rule for CSV](../one-rule-for-csv.md). What Keelhaul writes has a fourth decimal where the asset has three, so that it is read back. XML has its own functions, and its amounts are as they were.

**Test.** `three_digits_after_one_mark_are_refused_between_any_delimiters` and `a_log_that_is_written_is_read_back` in [cases.rs](../../crates/cli/src/sheet/tests/cases.rs), and the property of locales in [properties.rs](../../crates/cli/src/sheet/tests/properties.rs).

**Cost.** An English `1.500` is refused too, also in an older export. It must become `1.5000` or `1.5`.
