# A former agent still got an asset's whole register

**Found by** an independent check of a record of calls under faults, by a model.

**How it showed.** Two seconds after an issuer's freeze was acknowledged, its broker got other brokers' holders from a gateway on the small side of a partition. That gateway also called a listed asset `not_found`, and a broker's own new account `forbidden`.

**Cause.** `is_agent` took any resolver that had reached the moment asked for as "now".

**Fix.** The whole register needs a majority. The denials are mended by [one check for every read](../one-check-for-every-read.md).

**Wrong guesses.** The test first expected another broker to get its own holders on the small side, and waited in vain. Neither a second wait for a majority nor a cut that came too early was the cause. Once the other side has stored later history, the archive that is cut off calls itself behind, and the read gets `unavailable`.

**Test.** `on_the_small_side_of_a_partition_no_read_denies_what_the_other_side_has_done`.

**Cost.** An agent gets `unavailable` for its asset's holders while there is no majority.
