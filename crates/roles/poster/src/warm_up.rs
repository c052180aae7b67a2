//! Whether an archive that has just started is still compressing what is published already.
//!
//! Until that is done it can offer no body. If it were healthy meanwhile, a rolling restart would leave no archive that can.

use keelhaul_protocol::{Time, timing::HEALTHY_LAG_MAX};

#[derive(Debug, Default)]
pub(crate) struct WarmUp {
    /// When it began, or was last seen to compress.
    worked_at: Option<Time>,
    /// It lacks the base ledger or its input. The health of the stages covers that, and waiting here would not help.
    pub is_stuck: bool,
}

impl WarmUp {
    pub fn review(&mut self, is_compressing: bool, now: Time) {
        self.worked_at.take_if(|_| is_compressing);
        self.is_stuck = now >= *self.worked_at.get_or_insert(now) + HEALTHY_LAG_MAX;
    }
}
