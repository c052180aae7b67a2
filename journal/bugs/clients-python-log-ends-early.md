# Python's `log()` ended early while a resolver lagged

**Found by** an independent test of the clients' fixes, by a model.

**How it showed.** After a resolver was paused, it gave 9,000 of 30,000 acknowledged entries, and no error.

**Cause.** Our fix of [the log that never ended](clients-python-log-never-ends.md) took the end from a query that covers only the client's own writes.

**Fix.** It reads that far, and then on to the end that a majority gives. Without a majority it yields what there is, and raises.

**Test.** `test_the_log_has_all_that_was_acknowledged_though_a_resolver_lags`.

**Cost.** One more query for each call.
