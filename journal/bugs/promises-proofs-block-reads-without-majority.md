# Proofs that waited got their broker's queries refused

**How it showed.** Without a majority, a broker asked for ten proofs. Its query with `min_seq`, which needs no majority, was then refused as `overloaded`.

**Cause.** A proof waits for the next seal, and held an eighth of the permits for such queries meanwhile.

**Fix.** Proofs have permits of their own.

**Test.** `proofs_that_must_wait_do_not_hold_up_the_same_brokers_queries` in [floods.rs](../../crates/cli/tests/api/floods.rs).

**Cost.** None.
