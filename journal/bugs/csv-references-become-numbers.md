# A spreadsheet turned the reference `000417` into 417

**Found by** an independent test of the files that people write, by a model.

**How it showed.** `-0012` became -12, and `12E3` became 12000. On the way in, a `common_ref` that had become `1.23457E+17` gave different trades one `ref`.

**Cause.** The writer could not tell a text from an amount, so it guarded only formulas.

**Fix.** It knows each column, and puts an apostrophe before a text that a spreadsheet would convert. A plain `417` comes back as it is, and stays bare. A rounded `common_ref` is refused.

**Test.** `text_stays_text_and_is_read_back` in [cells.rs](../../crates/cli/src/sheet/cells.rs), and `a_cell_that_has_lost_its_meaning_or_has_two_is_refused` in [cases.rs](../../crates/cli/src/sheet/tests/cases.rs).

**Cost.** A program that reads these files must take the apostrophe off more texts than before. The names of months are known only in English.
