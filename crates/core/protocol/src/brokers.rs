//! The brokers that a block names for each transaction, so that showing it takes no question to a resolver.

use keelhaul_clearing::{AccountId, BrokerId, Status, Transaction, View};
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

/// Who carried each single account that a transaction names, just after it. It is empty if the transaction failed, or
/// if one of those accounts was not open.
///
/// That covers both sides of every leg, but for issuers, the fees' account, and ranges of accounts.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Brokers(SmallVec<[BrokerId; 8]>);

/// Their order is part of the archives' format.
fn single_accounts(transaction: &Transaction) -> impl Iterator<Item = AccountId> {
    transaction.named_accounts().filter(|&(_, count)| count == 1).map(|(account, _)| account)
}

impl Brokers {
    /// Those of a transaction that was just executed on `view`.
    #[inline]
    pub fn of(transaction: &Transaction, status: Status, view: &impl View) -> Self {
        let (mut brokers, mut is_whole) = (Self::default(), true);
        if status == Status::Ok {
            single_accounts(transaction).for_each(|account| match view.account(account) {
                Some(record) => brokers.0.push(record.broker),
                None => is_whole = false,
            });
        }
        if is_whole { brokers } else { Self::default() }
    }

    /// One for each of those accounts.
    #[inline]
    pub fn all(&self) -> &[BrokerId] {
        &self.0
    }

    /// Each with its account. There is none unless they are as many as the transaction's.
    pub fn by_account(&self, transaction: &Transaction) -> impl Iterator<Item = (AccountId, BrokerId)> {
        let fits = single_accounts(transaction).count() == self.0.len();
        single_accounts(transaction).zip(self.0.iter().copied()).take_while(move |_| fits)
    }
}
