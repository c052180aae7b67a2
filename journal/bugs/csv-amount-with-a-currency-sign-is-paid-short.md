# An unquoted `1,250.00 €` paid 1.00

**Found by** an independent test of the files that people write, by a model.

**How it showed.** The rest of the amount became the reference. Meanwhile `--books` refused `3750,2027-01-14`, whose second cell cannot be the rest of a number.

**Cause.** Two detectors judged a spilled amount. That of transactions asked whether the joined amount was valid, so one that was wrong twice passed. That of books looked only at the next digit.

**Fix.** One function says by their shape whether two cells could be the halves of a number, valid or not. The row is then read again with any valid amount in their place, and without its notes, whose length must not excuse it. A cell in quotes never spills. Both detectors are deleted.

**Test.** `an_amount_that_spills_is_refused_even_if_it_is_wrong_in_a_second_way` and `books_and_names_may_have_titles_and_other_columns` in [cases.rs](../../crates/cli/src/sheet/tests/cases.rs).

**Cost.** A whole amount before a note such as `12 chairs` is refused between commas, until it has quotes or decimals.
