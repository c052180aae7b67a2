//! The accounts that most transactions name, from a small sample. They are only shown in the console.

use std::cmp::Reverse;

use keelhaul_clearing::{AccountId, Seq, Transaction};

/// One transaction in so many is sampled. It is a prime, so as not to fall in step with any pattern in the traffic.
const SAMPLE_PERIOD: u64 = 31;
/// The list is made anew from each so many samples, and holds so many accounts.
const SAMPLE_SIZE: usize = 512;
const SHOWN: usize = 5;

#[derive(Default)]
pub(crate) struct HotAccounts {
    /// The accounts in the first movement of each transaction that is sampled so far.
    named: Vec<AccountId>,
    sampled: usize,
    /// With each one's share in basis points, from the last full sample.
    pub accounts: Vec<(AccountId, u16)>,
}

impl HotAccounts {
    /// Samples a run of transactions, of which the first is numbered `first`.
    pub fn sample(&mut self, first: Seq, transactions: &[Transaction]) {
        let skipped = first.0.next_multiple_of(SAMPLE_PERIOD) - first.0;
        transactions
            .iter()
            .skip(skipped as usize)
            .step_by(SAMPLE_PERIOD as usize)
            .for_each(|it| self.count(it));
    }

    fn count(&mut self, transaction: &Transaction) {
        self.named.extend(transaction.movements().iter().take(1).flat_map(|movement| movement.accounts()));
        self.sampled += 1;
        if self.sampled == SAMPLE_SIZE {
            self.named.sort_unstable();
            let share = |same: &[AccountId]| (same[0], (same.len() * 10_000 / SAMPLE_SIZE) as u16);
            self.accounts = self.named.chunk_by(PartialEq::eq).map(share).collect();
            self.accounts.sort_by_key(|&(_, share)| Reverse(share));
            self.accounts.truncate(SHOWN);
            self.named.clear();
            self.sampled = 0;
        }
    }
}
