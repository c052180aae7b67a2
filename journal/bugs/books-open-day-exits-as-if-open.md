# A mistyped date made `open-day` exit as if the day were open

**Found by** an independent test of the books, by a model.

**How it showed.** `open-day 2027-02-29 --confirm` did nothing and exited with 2, which means that the day is open but a payment is not.

**Cause.** 2 is also the argument parser's status for any usage error.

**Fix.** A usage error of `open-day` exits with 1. The other commands keep 2: for `audit` and `verify` it means "could not check", which is true, and `status` gives it no meaning.
Making it 1 everywhere would have had a mistyped `audit` say that a batch is wrong.

**Test.** `a_mistyped_command_does_not_exit_as_if_the_day_were_open`, in [open_day.rs](../../crates/cli/tests/api/open_day.rs).

**Cost.** None.
