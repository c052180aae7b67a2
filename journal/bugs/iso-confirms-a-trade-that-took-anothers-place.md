# `iso20022` confirmed a cancelled instruction with another's settlement

**Found by** an independent test of `iso20022`, by a model.

**How it showed.** While its account was with another broker, an instruction for 5,000 was cancelled, and given again for 8,000 under the same `CmonId`. After the account's return that settled. The first got a sese.025 for 8,000, with a quantity settled before of nearly 2^64.

**Cause.** A broker sees nothing of that time, so the command still followed the first, and a subtraction wrapped.

**What failed.** We first stopped following at a delivery of another asset, or of more than was left. A second independent test settled the larger trade in parts, and had the old instruction's sese.020 cancel the new one. The venue shows a broker nothing that tells two uses of one `ref` apart.

**Fix.** An instruction whose account has been away is followed no further. Its next event gets one sese.024 that says so, and its cancellation is denied. That deletes the reckoning of an unknown remainder.

**Tests.** `a_larger_trade_that_took_an_instructions_place_while_its_account_was_away_is_not_taken_for_it`. The test that expected confirmations after a return now expects that advice.

**Cost.** A true settlement after such a return gets that advice, and no sese.025.
