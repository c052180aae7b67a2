# A recovery kept the first part of a request

**How it showed.** With every disk and the backup lost, and the tables ahead of the base ledger, `recover` kept 3,141 of a request's 7,000 transactions.

**Cause.** A file of the tables ended after 262,144 rows, or three times as many legs, wherever that fell. The last file is where such a recovery ends the history.

**Fix.** A file ends with the request that fills it.

**Test.** `a_recovery_that_ends_with_a_full_file_keeps_whole_requests` in [the simulation's gaps](../../crates/testing/sim-cluster/src/run/gaps.rs), and `a_file_ends_between_two_requests_whether_it_is_full_of_transactions_or_of_legs` in [the historian's tests](../../crates/roles/history/tests/history/main.rs).

**Cost.** A file may be longer by one request. Its legs are sorted in memory, so the venue's largest possible request, 8,000 issues to 1,000 accounts each, takes about 500 MB by calculation.
