# An object that gave an I/O error was never mended, and hid the damage behind it

**How it showed.** Every archive stayed healthy and counted nothing. A refill never ended, and `recover` refused with every folder whole.

**Cause.** Any failure but a missing object was taken for an outage of the store, after which the check of the backup began afresh.

**Fix.** An object is damaged if the store answers with a failure of it twice, and can be read after each time. Timeouts, throttling and a lack of descriptors are never damage.
The check waits out an outage where it stands, and counts what it cannot check or mend as a hole and goes on. `recover` still refuses if an unreadable object may be the only copy of the log's end.

That rule destroyed files that were only refused, and [0.5 replaced it](../a-refusal-is-not-damage.md).

**Test.** `an_unreadable_object_is_stored_again_and_hides_no_damage_behind_it` and `a_check_goes_on_after_each_outage_and_past_what_it_cannot_store_again` in [the archive's tests](../../crates/roles/archive/tests/archive/damage.rs),
`a_file_that_cannot_be_read_is_no_damage_and_is_kept_when_another_takes_its_place` in [the store's tests](../../crates/platform/store/tests/stores.rs), and `an_unreadable_object_is_passed_over_unless_it_may_be_the_only_copy_of_the_end` in [the simulation's remains](../../crates/testing/sim-cluster/src/run/remains.rs). The simulation deals bad sectors too.

**Cost.** An archive is unhealthy while a full store keeps it from mending the backup.
