# Large dry runs delayed others' payments

**Found by** an independent test of [an earlier fix](core-dry-run-within-its-limits-is-refused.md), by a model.

**How it showed.** During an event, two dry runs of 24,000 transfers and 14 slow calls made most payments late, by up to a second and more. Without rules it took eight brokers.
And one of 24,000 transfers with a sender for each got `too_large`, though the limit is given as 25,000.

**Cause.** Each turn made the whole dry run again, and a reader's share was asked only before a read began. The limit had been measured with one sender.

**Fix.** [A pass resumes](../dry-runs-that-resume.md) in short slices, and large dry runs share a bounded part of the thread. The limit on their work is 15% higher.

**Tests.** In [the dry run's tests](../../crates/roles/resolver/src/dry_run/tests.rs), `a_long_dry_run_repeats_no_transaction_for_its_calls_while_its_accounts_trade` and `a_dry_run_during_an_event_takes_short_turns`.
In [overlay.rs](../../crates/roles/resolver/src/overlay.rs), a seeded test compares resumed results with those of a fresh start. The rest is tested in [large_turns.rs](../../crates/roles/resolver/src/read_service/large_turns.rs) and the read service's tests.

**Cost,** and what is still open, are in [the design's entry](../dry-runs-that-resume.md#what-it-costs).
