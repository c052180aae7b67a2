# Two long steps ran on a thread that serves everybody

**Found by** a model, by reading. We did not measure the stalls on real processes.

**Cause.** A session measured, encoded and dropped each answer on its serving thread, though one may have 800,000 legs.
And the directory looked up all the accounts of a stretch of the log in one step, under its lock. A stretch of `issue`s has up to 8 million.

**Fix.** A session's large answer is encoded on another thread, as a plain call's is, and goes as a message of its own. The directory lets go of the thread and the lock after every 20,000 accounts. Its two sorts are still one step each.

**Test.** `an_answer_with_many_legs_is_encoded_away_from_the_serving_thread`, in [session.rs](../../crates/server/api-server/src/session.rs),
and `the_brokers_of_many_accounts_are_looked_up_and_kept_in_several_steps`, in [directory.rs](../../crates/server/api-server/src/directory.rs).

**Cost.** None that we know of.
