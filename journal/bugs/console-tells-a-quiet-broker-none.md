# A quiet broker was told "None lately"

**Found by** an independent test of the console, by a model.

**How it showed.** 41 s after a transfer, a reload showed none. Entries that every broker sees were called the broker's own.

**Cause.** The page looked back over at most 32,768 of the whole venue's transactions, a little further at each refresh.

**Fix.** It searches backwards until it has ten or reaches the start, and says "Loading" until then. The heading mentions the public entries.

**Test.** `a_quiet_broker_sees_its_last_ten_transactions_however_old`.

**Cost.** The first load reads more pages of the log, in proportion to the logarithm of its length.
