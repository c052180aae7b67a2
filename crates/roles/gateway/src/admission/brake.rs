//! Slows the venue down while its background work is far behind, so that no restart has minutes of it to make up.
//!
//! The archives say how far the sequence may go. In each review a gateway takes a fixed part of the room that is left,
//! so the venue settles at the pace of the slowest background work, and never quite reaches the limit.

use keelhaul_clearing::{BrokerId, Seq};
use keelhaul_protocol::{
    api::{Code, Failure},
    archive::Limits,
};

use super::meter::Meter;

/// With ten reviews a second, a gateway takes what would fill the room in a second.
const REVIEWS_TO_FILL: u64 = 10;
/// A store that lags delays no restart, so it never slows a gateway to less than this in each review. That leaves room
/// for the close, and for its largest broker.
const STORE_ALLOWANCE_MIN: u64 = 15_000;

#[derive(Default)]
pub(super) struct Brake {
    /// How many more transactions may be taken before the next review, if an archive has been heard.
    allowance: Option<i64>,
    /// How many each broker has had since the last.
    taken: Meter,
}

impl Brake {
    pub fn review(&mut self, limits: Option<Limits>, executed: Seq) {
        let part = |limit: Seq| limit.0.saturating_sub(executed.0) / REVIEWS_TO_FILL;
        let fresh = limits.map(|it| part(it.by_restart).min(part(it.by_store).max(STORE_ALLOWANCE_MIN)));
        // What a large request has overdrawn is paid back first.
        self.allowance = fresh.map(|fresh| fresh.cast_signed() + self.allowance.unwrap_or(0).min(0));
        self.taken.fade(0.0);
    }

    pub fn add_sequenced(&mut self, broker: BrokerId, count: usize) {
        self.allowance = self.allowance.map(|left| left - count as i64);
        self.taken.add(broker, count as f64);
    }

    /// A broker may take no more than it leaves for the others.
    pub fn check(&self, broker: BrokerId) -> Result<(), Failure> {
        if self.allowance.is_none_or(|left| left > self.taken.get(broker) as i64) {
            return Ok(());
        }
        Err(Code::Overloaded
            .because("the venue is slowed down until its state roots, checkpoints and history catch up"))
    }
}
