# `iso20022` confirmed a cancelled instruction with another's settlement

**Found by** an independent test of `iso20022`, by a model.

**How it showed.** While its account was with another broker, an instruction for 5,000 was cancelled, and given again for 8,000 under the same `CmonId`. After the account's return that settled. The first got a sese.025 for 8,000, with a quantity settled before of nearly 2^64.

**Cause.** A broker sees nothing of that time, so the command still followed the first, and a subtraction wrapped.

**Fix.** A delivery of another asset, or of more than is left, ends the following. The venue shows a broker nothing that would tell two uses of one `ref` apart, so a replacement in the same asset that is no larger is still confirmed under the first `TxId`, with the amounts that moved. To follow nothing after a move would be exact, but would also lose every true confirmation after a return.

**Test.** `a_larger_trade_that_took_an_instructions_place_while_its_account_was_away_is_not_confirmed_as_it`.

**Cost.** None.
