# Daily keys use up the venue's keys in eleven months

**How it showed.** After 65,536 keys had been added and had all expired, a new one was `forbidden`. So the venue could neither replace its own key nor revoke it.

**Cause.** Gateways are sent every key that was ever added in one message, so the limit counts those that have expired or were revoked.

**Fix.** None yet: this is open.

**Test.** `known_issue_each_broker_gets_a_key_each_day_for_a_year` in [the tests of a long life](../../crates/core/sequencing/tests/years.rs) shows it, and is expected to fail.

**Cost.** None.
