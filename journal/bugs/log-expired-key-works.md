# An expired key worked again when clocks were set back

**How it showed.** With the sequencers' clocks an hour slow, an expired key paid. At a gateway with a slow clock it read balances.

**Cause.** Keys expired by the last stamp, which could go back, and by each gateway's own clock.

**Fix.** A resolver judges a key by the latest stamp, and when the time is set back, [what has expired stays so](log-keys-outlive-a-jump.md). A gateway goes by [the venue's time](promises-key-life-by-one-gateways-clock.md).

**Test.** In [the tests of authorization](../../crates/core/sequencing/tests/authorization.rs): `an_expired_key_stays_so_however_far_the_time_is_set_back`.

**Cost.** A key that a believed jump has expired must be issued again.
