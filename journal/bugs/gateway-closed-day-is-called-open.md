# A day that had closed was called open

**Found by** an independent test of the gateway, by a model.

**How it showed.** On the small side of a partition, `/v1/positions?date=` said "has not closed yet" with a `next`, which tells a client not to try another gateway.

**Cause.** For a date, any resolver's end was taken as the end of the log.

**Fix.** "Yet to come" counts as a denial in [one check for every read](../one-check-for-every-read.md).

**Test.** `on_the_small_side_of_a_partition_no_read_denies_what_the_other_side_has_done`.

**Cost.** Such an answer takes one more round of the log.
