# An archive that lacked old history had it deleted from the backup

**How it showed.** In seed 3003322 a resend got `already_applied` after less than a minute, while the store was away. All three archives had been refilled without the first 1,649 transactions, which none of them had pruned.

**Cause.** One archive had been refilled around a hole in the backup, so its history began late. It believed the backup to end before that, and took it for one that is new to an old venue. So it marked the backup as beginning where its own history did. The others, which could have mended the hole, then deleted every piece before the mark. The tables still had those transactions.

**Fix.** An archive that is short of history sets no such mark. It uploads what it has, and the rest stays a hole, which another archive mends or reports.
Only its file `floors` said that it was short. If that was lost, or a refill was killed just before it was saved, the archive passed for whole and set the mark after all. Now history that begins later than the floors say counts as short.

**Test.** `an_archive_that_lacks_the_start_of_history_does_not_take_it_from_the_backup` and `an_archive_that_lacks_the_start_of_history_knows_so_even_if_its_floors_are_lost_or_old` in [the archive's tests of damage](../../crates/roles/archive/tests/archive/damage.rs).

**Cost.** An archive that has pruned and then loses `floors` is unhealthy until it hears that the rest is not needed, or has refilled.
