# Answers that `iso20022` wrote again had other names

**Found by** an independent test of `iso20022`, by a model.

**How it showed.** Without its state the command writes all answers again, "under the same names". After a new row in `--accounts`, a `set_decimals` or an account's move, a sese.025 came under a new one, and could be booked twice. So did a day's statements, if the first message came after its `close_day`.

**Cause.** A name held a hash of the text, which has today's names and decimals. And a statement had the number of whichever transaction the command took for the close.

**Fix.** A name holds what the answer is about: its `TxId` and first status, its part, or its account. A statement has the number at which the venue says that the day ended.

**Test.** `answers_that_are_written_again_keep_their_names_though_their_text_has_changed`.

**Cost.** None.
