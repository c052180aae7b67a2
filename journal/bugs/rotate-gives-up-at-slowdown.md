# `rotate` left the store's old key valid after 1.5 s of SlowDown, and said that the old secrets were gone

**Found by** an independent test, by a model, with a stand-in for S3.

**Cause.** `rotate` and `init` first read the store with a node's patience of 0.3 s. The step counted all the same, and later steps did not know that it had failed.

**Fix.** Every view of the store that these commands open has a command's patience, which deletes the choice. That also covers the check that a copy is not the same store under another name.
The new secrets note if the first step made no key for them, so each later step warns too, and the last says whether the old key is retired.

**Not chosen.** Failing the step. After a theft, the other secrets must be replaceable while the store is away.

**Tests.** `each_step_of_a_rotation_and_init_wait_for_a_store_that_is_throttled`, and `a_rotation_goes_on_without_the_store_and_leaves_its_objects_readable`, which had expected the later steps to say nothing.

**Cost.** A store that answers only with passing errors holds either command up for a minute. One that is out of reach does not.
