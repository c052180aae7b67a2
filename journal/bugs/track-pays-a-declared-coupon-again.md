# A coupon was paid twice if an agent declared it before `track.jsonl` was submitted

**Found by** [the check of level 4](../checking-level-4.md), by a model. It then stood among the limits.

**How it showed.** The file said that a coupon was unpaid. The agent then paid it by `declare`, the `track` passed, and `open-day` paid it again.

**Cause.** At level 4 an untracked bond still takes a plain `declare`, which leaves no trace of the coupon that it paid.

**Fix.** At [level 5](../level-5.md) no bond takes one. `activate 5` writes the file after that level is in force, so no agent can outdate it.

**Test.** `no_coupon_can_be_declared_between_the_writing_of_the_tracks_and_their_submission` in [level_5.rs](../../crates/cli/tests/api/level_5.rs).

**Cost.** An older bond pays no coupon from `activate 5` until it is tracked. A venue that stops at level 4 keeps the race, as that level's results cannot change.
