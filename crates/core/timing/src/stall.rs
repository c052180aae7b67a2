//! Noticing that a stage of settlement stands still while work waits for it.

use std::time::Duration;

use crate::Time;

/// Twice what the slowest stage takes.
const SLOTS_MAX: u32 = 10;
/// However short the slots are, a failover or a restart is no stall.
const TIMEOUT_MIN: Duration = Duration::from_secs(30);

/// Watches a mark that changes whenever the stage makes progress.
#[derive(Clone, Copy, Debug)]
pub struct Stall<Mark> {
    timeout: Duration,
    /// Where the stage has stood since when, with work waiting.
    standing: Option<(Mark, Time)>,
    is_stalled: bool,
}

impl<Mark: PartialEq> Stall<Mark> {
    /// For a venue whose base ledger has slots of this length.
    pub fn new(slot: Duration) -> Self {
        Self { timeout: slot.saturating_mul(SLOTS_MAX).max(TIMEOUT_MIN), standing: None, is_stalled: false }
    }

    /// Takes note of where the stage is now.
    pub fn review(&mut self, mark: Mark, has_work: bool, now: Time) {
        self.standing.take_if(|(before, _)| *before != mark || !has_work);
        self.is_stalled = has_work && now - self.standing.get_or_insert((mark, now)).1 >= self.timeout;
    }

    /// Whether it had stood still for too long at the last review.
    pub fn is_stalled(&self) -> bool {
        self.is_stalled
    }
}
