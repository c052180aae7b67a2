# The simulation gave the backup's check less time than its pace needs

**How it showed.** Seed 2000689 failed with "checks stall": an archive had not checked the backup twice within a minute.

**Cause.** Nothing stalled. A check is slow on purpose, and rests for 100 ms after every eighth small object, as it did in 0.3. That seed's backup has 2,135 pieces, so each check took 33.7 s, on all three archives alike. The test gave both checks the minute that it gives to a recovery, whatever the backup's size.

**Fix.** The test was wrong. It still allows a minute, and more only to a backup of over 1,428 pieces: 17.5 ms for each piece, where the check takes 15.8.

**Test.** `a_large_backup_is_checked_at_its_pace` in [seeds.rs](../../crates/testing/sim-cluster/tests/seeds.rs).

**Cost.** None.
