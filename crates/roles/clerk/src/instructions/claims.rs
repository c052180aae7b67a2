//! The coupons that a late delivery passes on. They take cash from its seller, and so its buyer needs less.

use keelhaul_clearing::{Amount, Lifecycle};

use super::queue::{Entry, Queue};
use crate::{facts::Facts, probe::Probe};

impl Entry {
    /// What its seller would owe its buyer if all of it settled now. It is 0 while its asset is not known.
    pub fn claim(&self, facts: &Facts) -> u64 {
        let instruction = self.instruction();
        let (deal, today) = (instruction.deal, facts.date.unwrap_or_default());
        let Some(record) = facts.asset(deal.asset).filter(|_| deal.settle_date < today) else { return 0 };
        let accrual = Lifecycle::of(&Probe::new(facts), deal.asset).accrual;
        instruction.claim(record, accrual, deal.quantity, today).unwrap_or(Amount::MAX).0
    }
}

impl Queue {
    /// Has the parked ones tried again whose nets a new date may have changed, and says how many they are.
    ///
    /// Those that lack only funds watch no fact, or each new date would have them all tried in vain.
    pub fn wake_claimants(&mut self, facts: &Facts) -> usize {
        let has_claim = |age: &_| self.entries[age].claim(facts) > 0;
        let uncovered = self.parked.iter().filter(|(_, parked)| !parked.nets.is_empty());
        let claimants = Vec::from_iter(uncovered.map(|(&age, _)| age).filter(has_claim));
        claimants.iter().for_each(|&age| self.read_again(age));
        claimants.len()
    }
}
