# One passing error of a delete stopped a recovery halfway

**Found by** an independent test of what the code assumes of S3 and file systems, by a model.

**Cause.** The library sent each delete as `DeleteObjects`, which reports a key's error inside an answer of 200. That reached us without a status, and was taken for a refusal.

**Fix.** A delete is a plain `DELETE`, whose status is judged like any other.

**Test.** `a_delete_that_meets_a_passing_error_is_tried_again`.

**Cost.** None.
