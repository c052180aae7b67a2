//! What the whole cluster has shown that it can do, and how far it has fallen short of that.
//!
//! A cluster that is full does more than it ever did while calm, and one that is slow does less. What a slow one leaves
//! undone it will work off, so a backlog of that size is no overload, whoever has sent it.

use std::time::Duration;

use keelhaul_clearing::Seq;

use super::window::{NOMINAL_IN_CAPACITY, scaled};

/// A rate is proven by a mean over about this much calm.
const PROOF_TIME: Duration = Duration::from_millis(250);

/// What was answered in some time.
#[derive(Clone, Copy, Default)]
struct Answered {
    price: Duration,
    transactions: u64,
    has_trouble: bool,
}

#[derive(Default)]
pub(super) struct Shortfall {
    gateways: f64,
    /// Since the last review, and what the cluster had executed by then.
    answered: Answered,
    executed: Seq,
    /// The cluster's transactions for each of this gateway's, between the last two reviews. The others' are taken to cost
    /// the same, which is only a guess, so this is at most the number of gateways.
    multiple: f64,
    /// The cluster's seconds of work in a second of calm: lately, and the most so far.
    calm_rate: f64,
    proven_rate: f64,
    /// The work that it would have done at that rate since the last calm, and has not.
    undone: Duration,
}

impl Shortfall {
    pub fn new(gateways: usize) -> Self {
        Self { gateways: gateways.max(1) as f64, multiple: 1.0, ..Self::default() }
    }

    /// How much the cluster has shown that it can do in this time.
    pub fn proven_in(&self, time: Duration) -> Duration {
        scaled(time, self.proven_rate)
    }

    /// What the cluster has left undone, if its last result came so long ago.
    pub fn after(&self, silence: Duration) -> Duration {
        self.undone + self.proven_in(silence)
    }

    /// Takes in a result that ends a silence.
    pub fn on_result(&mut self, price: Duration, transactions: usize, silence: Duration, is_calm: bool) {
        self.answered.price += price;
        self.answered.transactions += transactions as u64;
        self.answered.has_trouble |= !is_calm;
        let undone = self.after(silence).saturating_sub(scaled(price, self.multiple));
        self.undone = if is_calm { Duration::ZERO } else { undone };
    }

    /// Only work that was offered can have been left undone, and this gateway has so much of it.
    pub fn limit_to(&mut self, outstanding: Duration) {
        self.undone = self.undone.min(scaled(outstanding, self.gateways));
    }

    /// It is called several times a second, with what the cluster has executed.
    pub fn review(&mut self, elapsed: Duration, executed: Seq) {
        let Answered { price, transactions, has_trouble } = std::mem::take(&mut self.answered);
        let all = executed.0.saturating_sub(std::mem::replace(&mut self.executed, executed).0);
        if transactions == 0 || elapsed.is_zero() {
            return;
        }
        self.multiple = (all as f64 / transactions as f64).clamp(1.0, self.gateways);
        if !has_trouble {
            let rate = price.div_duration_f64(elapsed) * self.multiple;
            let kept = (-elapsed.div_duration_f64(PROOF_TIME)).exp();
            self.calm_rate = self.calm_rate * kept + rate * (1.0 - kept);
            self.proven_rate = self.proven_rate.max(self.calm_rate).min(NOMINAL_IN_CAPACITY);
        }
    }

    /// The cluster has not recovered in time, so it must prove itself again.
    pub fn forget(&mut self) {
        (self.calm_rate, self.proven_rate, self.undone) = Default::default();
    }
}
