# One entry could make a block of over 4 GiB

**Found by** calculation, in [an earlier fix](exec-moving-accounts-stops-settlement-for-good.md). Such a block would stop backup and settlement for good.

**Cause.** A move may end 65,536 authorities, at ten bytes each, and a request could hold 8,000 moves. The advice to send at most 6,000 was not enough, as a gateway puts several requests in one entry.

**Fix.** A gateway puts at most 6,000 moves in an entry, which is under 3.7 GiB of writes. A larger request gets `too_large` with `fits`, on which `submit` and the clients split it.

We did not make it a rule of the log, since entries that are already there must keep their meaning. One write for all of an account's authorities would be smaller, but earlier releases could not read it.

**Test.** [moves.rs](../../crates/roles/gateway/tests/gateway/moves.rs) saw an entry with 8,001 moves before. No venue with 400 million authorities was run.

**Cost.** A plain HTTP client must split a request of over 6,000 moves itself.
