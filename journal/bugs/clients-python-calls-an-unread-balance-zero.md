# Python gave 0 for a balance that the query had not read

**Found by** a test from outside, by a model.

**How it showed.** With `limit=1`, `balances[10, 5]` was 0, though the account held 250,000.

**Cause.** A reply leaves out both the balances of 0 and those that `assets`, `after_asset` or `limit` exclude, and the answer did not remember its query.

**Fix.** It does now, and raises `KeyError`. The Go, Java and Rust clients hand out the reply's own maps, whose missing keys invite the same mistake, so each gains a function that takes the query too.

**Test.** `no_client_calls_a_balance_zero_that_its_query_left_out`, in all four languages.
