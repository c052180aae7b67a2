# After a crash, a stream said `Refused` for a payment that was applied

**How it showed.** The sender opened its stream at the saved number while the gateways were down. It was told `Refused`, went on, and its next payment was taken for the old one.

**Cause.** Only this process's own copies counted as doubt. The Rust client did the same.

**Fix.** A stream that is opened at a given number is in doubt until one of its requests proves to be new. A Rust sender has many requests under way, and the next may land after ours has proved new, so there the doubt lasts. Rust has `fresh_stream` for numbers that were never sent.

**Test.** [Python's](../../clients/python/tests/test_client.py) `test_after_a_crash_nothing_is_called_refused_until_a_request_has_proved_to_be_new`, and [Rust's](../../crates/sdk/client/src/pipeline/tests.rs) `after_a_crash_nothing_is_called_refused`. Java and Go have no streams.

**Cost.** Such a stream's first requests wait out an overload, and do not report it. In Rust all its requests do.
