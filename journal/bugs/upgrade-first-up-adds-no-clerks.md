# The first `up` after `activate 2` added no clerks

**Found by** an independent test of upgrades, by a model.

**How it showed.** A script activated a venue from 0.4, stopped it at once and started it again. It was at level 2, with no clerk.

**Cause.** `up` goes by the sequencers' notes of the switch, which they make only when an archive tells them, up to a second later.

**Fix.** Each sequencer reports whether it has the note, and `activate` waits until all that are up do. If that takes a minute it fails, and a repeat waits again.
The first attempt waited only while one said that it lacked the note. Just after a start none has reported, so the script still failed.

**Test.** `the_first_start_after_activation_has_clerks_however_soon_it_comes`, in [upgraded.rs](../../crates/cli/tests/operations/recovery/upgraded.rs).

**Cost.** `activate` takes a second or two longer in a venue from 0.4.
