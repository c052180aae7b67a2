//! Having every installed rule compiled, and taking no chunks after a start until that is done.
//!
//! Every later result waits for a chunk, and an executor that interprets takes twenty times as long over it.

use std::time::Duration;

use keelhaul_protocol::Time;
use keelhaul_state::Catalog;

/// Rules that are slow to compile must not keep the executors away.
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
    pub fn review(&mut self, catalog: Option<&Catalog>, is_simulated: bool, now: Time) {
        self.is_done |= is_simulated;
        let Some(catalog) = catalog else { return self.prepared = 0 };
        let new = catalog.rules_from(self.prepared);
        keelhaul_rule_engine::prepare(new.map(|(_, module)| module).inspect(|_| self.prepared += 1));
        self.is_done |=
            !keelhaul_rule_engine::is_compiling() || now > *self.began.get_or_insert(now) + WAIT_MAX;
    }

    pub fn is_done(&self) -> bool {
        self.is_done
    }
}
