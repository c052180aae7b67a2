//! Having every installed rule compiled, and taking no chunks after a start until that is done and the shard has caught up.
//!
//! Every later result waits for a chunk, and an executor that interprets takes twenty times as long over it. One that
//! hashes its shard from nothing, or works off what came meanwhile, keeps chunks and the others' reads waiting too.

use std::time::Duration;

use keelhaul_protocol::Time;
use keelhaul_state::Catalog;

/// Rules that are slow to compile, or a shard that never draws level, must not keep the executors away.
const WAIT_MAX: Duration = Duration::from_secs(25);

#[derive(Default)]
pub(crate) struct WarmUp {
    /// How many of the catalog's rules the compiler has been given.
    prepared: usize,
    began: Option<Time>,
    is_done: bool,
}

impl WarmUp {
    /// There is no catalog while a shard is being loaded. A simulation must not depend on the compiler's real time.
    pub fn review(&mut self, catalog: Option<&Catalog>, is_level: bool, is_simulated: bool, now: Time) {
        self.is_done |= is_simulated;
        let Some(catalog) = catalog else { return self.prepared = 0 };
        let new = catalog.rules_from(self.prepared);
        keelhaul_rule_engine::prepare(new.map(|(_, module)| module).inspect(|_| self.prepared += 1));
        self.is_done |= (is_level && !keelhaul_rule_engine::is_compiling())
            || now > *self.began.get_or_insert(now) + WAIT_MAX;
    }

    pub fn is_done(&self) -> bool {
        self.is_done
    }
}

#[test]
fn a_shard_that_is_not_level_is_waited_for_but_not_for_ever() {
    let catalog = keelhaul_state::State::genesis(keelhaul_protocol::Shard::WHOLE).catalog().clone();
    let mut warm_up = WarmUp::default();
    let are_done = [Time::ZERO, WAIT_MAX, WAIT_MAX * 2].map(|now| {
        warm_up.review(Some(&catalog), false, false, now);
        warm_up.is_done()
    });
    assert_eq!(are_done, [false, false, true]);
}
