# `recover` refused while a ledger was leaving

**Found by** an independent test of the operator's tools, by a model.

**How it showed.** The first two of five ledgers were taken off the list. Until the next `init`, `recover` said that the ledgers must run with files from this plan, which they did.

**Cause.** It paired the URLs of the ledgers that stay with the tokens of all in the plan. So each was shown another's token.

**Fix.** It takes the tokens of those that stay.

**Test.** `a_venue_is_recovered_while_its_first_ledgers_are_leaving`.

**Cost.** None.
