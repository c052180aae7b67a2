# A gateway that had been suspended took an expired key

**How it showed.** A gateway's machine was suspended past a key's expiry. The key then read balances there, until the gateway next heard a sequencer.

**Cause.** Between two answers it ran the venue's time on by the monotonic clock, which stands still in a suspension.

**Fix.** It goes by the machine's uptime, as the sequencers do. So does its check that an answer has not waited somewhere.

**Test.** In [the tests on real processes](../../crates/cli/tests/operations/clocks.rs): `a_key_that_expires_while_a_gateway_is_suspended_does_not_work_there`. It stops the process, and hides that time from its monotonic clock.

**Cost.** None.
