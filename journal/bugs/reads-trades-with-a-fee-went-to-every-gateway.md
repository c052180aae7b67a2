# Every trade with a fee went to every gateway

**Found by** a profile of the burst, read by a model.

**How it showed.** The gateways sorted out their feeds in 1.6 µs a transaction, much of it on entries that none of their brokers sees. That grew with the number of gateways. No broker was shown anything wrong.

**Cause.** The archive takes an account's broker from the `open_accounts` that opened it, and nothing opens the fees' account. So each such trade had an unknown party, and went to all.

**Fix.** That account is the venue's until it is moved.

**Test.** `a_trade_that_pays_a_fee_is_not_sent_for_a_broker_that_has_no_part_in_it`. Another moves the account, and compares the pages with serial execution.

**Cost.** None.
