# An archive that was short of history had the backup pruned sooner than the settings allow

**How it showed.** One archive was refilled around a hole while the others were down. As soon as the posters no longer needed what it lacked, it deleted the pieces before its own history, although `history_ms` kept them and another archive could have mended the hole.
The tables still had those transactions, but were then their only copy in the store.

**Cause.** It took "nobody needs it" for "it was pruned", so as not to stay unhealthy for ever.

**Fix.** It gives that history up only when the settings have it prune later history, when a disk is short of room, or when every other archive says that it lacks something too.

**Test.** `history_that_the_settings_keep_is_not_given_up_while_another_archive_may_have_it` in [the archive's tests of damage](../../crates/roles/archive/tests/archive/damage.rs).

**Cost.** While another archive is down, such a one stays unhealthy for longer, and does not let the log be pruned until a sequencer is short of room.
