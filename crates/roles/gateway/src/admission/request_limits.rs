//! The limits on one request's size that hold whatever the load. A dry run has them too.

use keelhaul_clearing::{BrokerId, Demands, Packed, Transaction};
use keelhaul_protocol::{
    api::{Code, Failure, REQUEST_LEGS_MAX, legs_max},
    log::BUNDLE_DATES_MAX,
};

use super::{
    Admission,
    price::Size,
    rule_limits::{REQUEST_CALLS_MAX, too_large},
};
use crate::proposer::BUNDLE_MOVES_MAX;

/// What a request's first transactions have used of them.
pub(super) struct RequestLimits {
    broker: BrokerId,
    wants_legs: bool,
    demands: Demands,
    legs: usize,
    dates: usize,
}

impl RequestLimits {
    pub fn new(broker: BrokerId, wants_legs: bool) -> Self {
        Self { broker, wants_legs, demands: Demands::default(), legs: 0, dates: 0 }
    }

    /// Adds the transaction that follows the first `fits`, and with which the request has this size.
    #[inline]
    pub fn add(&mut self, fits: u32, transaction: &Transaction, size: Size) -> Result<(), Failure> {
        self.demands.add(transaction);
        self.dates += usize::from(transaction.begins_batch());
        if self.wants_legs {
            self.legs += legs_max(&transaction.operation);
        }
        if !self.demands.fit()
            || size.moves > BUNDLE_MOVES_MAX
            || self.dates > BUNDLE_DATES_MAX
            || (self.broker != BrokerId::VENUE && size.calls > REQUEST_CALLS_MAX)
        {
            return Err(too_large(fits));
        }
        if self.legs > REQUEST_LEGS_MAX {
            let message = format!(
                "its legs would not fit in one answer: ask for none, or send its first {fits} transactions alone"
            );
            return Err(Code::TooLarge.because(message).with_fits(fits));
        }
        Ok(())
    }
}

impl<Ticket> Admission<Ticket> {
    /// Refuses a dry run as the real request would be, if that is too large.
    pub fn check_dry_run(
        &self,
        broker: BrokerId,
        transactions: &Packed<Transaction>,
        wants_legs: bool,
    ) -> Result<(), Failure> {
        let (mut limits, mut size) = (RequestLimits::new(broker, wants_legs), Size::EMPTY_REQUEST);
        (0..).zip(transactions.iter()).try_for_each(|(fits, transaction)| {
            size = self.rules.add(size, &transaction);
            limits.add(fits, &transaction, size)
        })
    }
}
