//! What the transactions of one request ask of the venue between them.

use crate::{FeatureLevel, Transaction};

/// The most items and accounts that one request's operations of level 2 may go through. A few bytes can name a thousand
/// accounts, and all that they do must fit in one block.
pub const REQUEST_STEPS_MAX: u32 = 32_000;

/// The sum of some transactions, which are sequenced together or not at all.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Demands {
    /// The highest level of their operations.
    highest: FeatureLevel,
    /// The highest that none of them has set by the time that it is used.
    presumed: FeatureLevel,
    /// The highest that they set.
    pub raised: FeatureLevel,
    steps: u32,
}

impl Demands {
    /// Adds the next transaction.
    #[inline]
    pub fn add(&mut self, transaction: &Transaction) {
        let level = transaction.operation.level();
        if level > FeatureLevel::FIRST {
            self.highest = self.highest.max(level);
            self.presumed = if level > self.raised { self.presumed.max(level) } else { self.presumed };
            self.steps = self.steps.saturating_add(transaction.operation.steps());
        }
        self.raised = transaction.level_after(self.raised);
    }

    /// Whether they keep to [`REQUEST_STEPS_MAX`].
    pub fn fit(&self) -> bool {
        self.steps <= REQUEST_STEPS_MAX
    }

    /// The level that must be in force before them.
    ///
    /// While the venue `may_have_old_nodes`, a request cannot both set a level and use it. A resolver that could not
    /// decode it would leave it out, and so diverge without ever meeting the level that would have stopped it.
    pub fn level_needed(&self, may_have_old_nodes: bool) -> FeatureLevel {
        if may_have_old_nodes { self.highest } else { self.presumed }
    }
}
