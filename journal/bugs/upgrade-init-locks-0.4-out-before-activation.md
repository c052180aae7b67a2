# `init` wrote files that 0.4 could not read before activation

**Found by** an independent test of upgrades, by a model.

**How it showed.** After `init` with clerks, or with a sequencer left off by mistake, no node of 0.4 could restart.

**Cause.** Only `up` knew whether the venue had switched, from the notes in its own folder. `init` printed a line and went on.

**Fix.** Both use one rule: a plan that 0.4 can read may stop being so only after the switch. `init` asks the sequencers. A plan that is already beyond 0.4 is not asked about, so nothing has to be stored. `auto` adds no clerks until then. A setting that 0.4 lacks is not covered, since it is asked for by name.

**Test.** `nothing_that_0_4_cannot_read_is_written_until_its_venue_is_known_to_be_activated`, in [tests.rs](../../crates/server/node/src/plan/tests.rs). It failed before the fix.

**Cost.** That one `init` must reach a sequencer. Until it has run, an `init` that reaches none can take 3 s longer.
