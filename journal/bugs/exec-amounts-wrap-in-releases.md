# An amount could wrap in a release

**Found by** a review of the code, by a model, at aaf7d2d3. No run has shown it.

**Cause.** Only tests checked for overflows. A split book subtracts on a guard's word, so a slip in a guard would have acknowledged a balance near 2^64.

**Fix.** `Amount`'s `+` and `-` always panic on an overflow, and so does a netted balance below zero. To check all arithmetic would have slowed every index too.
A release aborts on a panic, so [a second model looked](../a-third-review-of-changed-tests.md#checked-arithmetic-of-amounts) for sums that a broker could overflow, and found none.

**Test.** None tells the difference, as tests are built with all checks on. For that reason too, the swarm and the largest amounts already ran with these checks.
