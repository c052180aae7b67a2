# Each statement stopped the resolver

**Found by** a profile of the burst, read by a model.

**How it showed.** The resolvers' threads spent 0.11 µs a transaction on making a split book whole for dry runs, in a workload that has none.

**Cause.** A gateway learnt the feature level by a dry run of `set_feature_level`. At level 1 each statement asks, to know that no account has moved. Below level 4 each status does.

**Fix.** It reads an empty page of assets, which has the level, and which a worker serves.

**Test.** The tests of levels 2 and 4 check the answers. None fails without the fix, which only the profile shows.

**Cost.** None.
