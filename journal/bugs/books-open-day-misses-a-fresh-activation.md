# `open-day` held a payment just after `activate 3`

**Found by** CI.

**How it showed.** `a_rate_that_is_no_finite_decimal_pays_large_and_round_holdings_exactly` got the exit status 2 from the run that followed the activation, in one of two runs.

**Cause.** By reading: the command took the level from the status, which a gateway takes from the resolvers' reports, up to 50 ms late. The failing run kept no output that would confirm it.

**Fix.** Before it rounds or holds a payment, it tries the exact `declare` as a dry run, which is never stale. The status itself still lags, which is a known issue.

**Test.** That test, which meets the race only now and then.

**Cost.** One dry run for each such payment at level 2.
