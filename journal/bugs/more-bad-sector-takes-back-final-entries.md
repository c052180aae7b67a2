# A bad sector takes back final entries of the base ledger

**Found by** an independent test of earlier leads, by a model.

**How it showed.** One ledger hung, the leader's disk was replaced by an empty one, and the third had a bad sector. They started with no operator, and the final height fell from 37 to 14.

**Cause and fix** are [those of the sequencers](log-resume-calls-a-damaged-disk-whole.md), as is the cost. The ledger that hung now mends the sector, and the entries beyond it stay.

It was suggested that a checkpoint beyond the log should be the ledger's witness. We did not add that, since the high-water mark is on the same disk, is written more often, and serves both roles.

**Test.** `entries_beyond_a_bad_sector_survive_the_loss_of_their_only_other_copy`, with the leader replaced.
