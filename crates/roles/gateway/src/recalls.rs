//! Bounds each broker's repeats that wait for an archive.
//!
//! A repeat costs the log almost nothing, so admission lets many through. But each has an archive read its
//! disk, and all brokers share the archives.

use std::collections::BTreeMap;

use keelhaul_clearing::BrokerId;

use crate::Submission;

/// Several times what a client has in doubt when its gateway dies.
const WEIGHT_MAX: usize = 1_024;
/// A request weighs 1, and 1 more for each so many bytes: what an archive reads at a time.
const WEIGHT_BYTES: usize = 16 << 10;

#[derive(Default)]
pub(crate) struct Recalls {
    weights: BTreeMap<BrokerId, usize>,
    pub begun: u64,
}

impl Recalls {
    /// Whether a recall may begin. If so, it must be ended later. The venue may speak for all brokers at once.
    pub fn begin(&mut self, submission: &Submission) -> bool {
        let held = self.weights.entry(submission.broker).or_default();
        let has_room = *held < WEIGHT_MAX || submission.broker == BrokerId::VENUE;
        if has_room {
            *held += weight(submission);
            self.begun += 1;
        }
        has_room
    }

    pub fn end(&mut self, submission: &Submission) {
        *self.weights.get_mut(&submission.broker).expect("the recall was begun") -= weight(submission);
    }
}

fn weight(submission: &Submission) -> usize {
    1 + submission.transactions.bytes().len() / WEIGHT_BYTES
}
