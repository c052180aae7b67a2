# Two answers to a conditional write were misread

**Found by** an independent test with a stand-in for S3, and by reading, both by a model.

**A 409 was taken for a taken key.** `recover --confirm` failed when S3 answered one conditional write with `ConditionalRequestConflict`, which means that nothing was written. `object_store` repeats such a call itself, but we turn its retries off, and it then reports `AlreadyExists`, as for a 412.
Now only a 412 or a 304 means that the key is taken. A 409 is a passing fault, and is repeated like any other. Turning the library's retries on was not chosen, as calls would then be repeated in two places, with two patiences.

**A store that ignores `If-None-Match` passed its trial.** `init` and `recover` made one conditional write and looked only for an error. On such a store two rival recoveries could both claim a generation, and a copy under `set-aside/` could be overwritten.
The trial now repeats the write until it is refused. It allows three, since a rival's trial may delete the object once.

**Tests.** `only_a_failed_precondition_says_that_a_key_is_taken` and `a_bucket_that_ignores_the_condition_of_a_write_fails_its_trial`, in [refusals.rs](../../crates/platform/store/tests/refusals.rs).
