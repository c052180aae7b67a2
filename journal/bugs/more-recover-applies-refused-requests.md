# `recover` applied a request that had been refused, under an acknowledged payment's number

**Found by** an independent test of the leads that earlier tests had left, by a model.

**How it showed.** After [a strike had lost the level](exec-strike-loses-the-feature-level.md), a `reserve` got `unauthenticated`. A recovery from the sequencers' logs applied it, and reported that nothing was lost.

**Cause.** `recover` had its own copy of admission. That copy was the right one, as it took the level from the state, but the resolvers had answered by theirs.

**Fix, test and cost** are those of [the fork after a restart](exec-restart-after-a-strike-forks-the-resolvers.md): both now call one function.
A log that 0.5.0's resolvers answered by a stale level is still read by the true one, since the log does not hold their answers.
