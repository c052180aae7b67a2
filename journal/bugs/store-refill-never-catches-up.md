# An emptied archive never refilled from a slow store

**How it showed.** `books_reconcile_with_s3_as_the_store` failed on a busy machine. An emptied archive downloaded the backup again and again, and each time said that "the log does not continue from any intact snapshot".

**Cause.** A refill listed the pieces once. If the download outlasted the time between snapshots, the log had by then been pruned beyond any snapshot that those pieces reached. The next try began from nothing, with more to fetch.

**Fix.** The download goes round again for the pieces that were added, until a round ends with no new snapshot.

**Test.** `a_refill_catches_up_with_the_snapshots_that_were_stored_while_it_ran`, in [`slow_refill.rs`](../../crates/roles/archive/tests/archive/slow_refill.rs).

**Cost.** None.
