//! Which of a failed transaction's accounts were not open when it ran.
//!
//! The brokers of its accounts see a transaction of the venue's even if it failed. An account may be opened afterwards,
//! and the state does not say when, so only execution can tell that nobody carried it.

use serde::{Deserialize, Serialize};

use crate::{AccountId, BrokerId, Detail, Reason, Status, Transaction, View};

/// The [`Detail`] of a failed transaction of the venue's that named an account which was not open.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Unopened {
    /// A bit for each account that it names, in order, which is set if that was not open. A range may name thousands.
    bits: Vec<u8>,
    pub(crate) reason: Option<Reason>,
    pub(crate) member: Option<u8>,
}

fn named(transaction: &Transaction) -> impl Iterator<Item = (usize, AccountId)> {
    transaction.named_accounts().flat_map(|(first, count)| first.range(count)).enumerate()
}

impl Unopened {
    /// Completes the `detail` of a transaction that was just executed on `view`. 0.4 cannot read the result.
    #[inline]
    pub fn note(transaction: &Transaction, status: Status, view: &impl View, detail: &mut Option<Detail>) {
        if status != Status::Ok && transaction.by == BrokerId::VENUE {
            Self::mark(transaction, |account| view.account(account).is_none(), detail);
        }
    }

    /// Adds some of a failed transaction's accounts to its `detail`, which stays as it is if there are none.
    #[cold]
    pub fn mark(
        transaction: &Transaction,
        is_unopened: impl Fn(AccountId) -> bool,
        detail: &mut Option<Detail>,
    ) {
        let mut bits = Vec::new();
        for (place, _) in named(transaction).filter(|&(_, account)| is_unopened(account)) {
            bits.resize(place / 8 + 1, 0);
            bits[place / 8] |= 1 << (place % 8);
        }
        if !bits.is_empty() {
            let (reason, member) = detail.take().map_or((None, None), |it| (it.reason(), it.failed_member()));
            *detail = Some(Detail::Unopened(Box::new(Self { bits, reason, member })));
        }
    }

    /// The accounts, in the order in which its transaction names them.
    pub fn accounts(&self, transaction: &Transaction) -> impl Iterator<Item = AccountId> {
        named(transaction).filter(|&(place, _)| self.has_bit(place)).map(|(_, account)| account)
    }

    /// Whether an account is one of them. It takes one step for each range, however long that is.
    pub fn contains(&self, transaction: &Transaction, account: AccountId) -> bool {
        let mut before = 0;
        for (first, count) in transaction.named_accounts() {
            if let Some(offset) = account.0.checked_sub(first.0).filter(|&offset| offset < count) {
                return self.has_bit(before + offset as usize);
            }
            before += (count as usize).min((u32::MAX - first.0) as usize + 1);
        }
        false
    }

    fn has_bit(&self, place: usize) -> bool {
        self.bits.get(place / 8).is_some_and(|byte| byte >> (place % 8) & 1 == 1)
    }
}
