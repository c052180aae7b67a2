//! Which of a failed transaction's accounts were not open when it ran.
//!
//! The brokers of its accounts see a transaction of the venue's even if it failed. An account may be opened afterwards,
//! and the state does not say when, so only execution can tell that nobody carried it. 0.4 did not record that, so
//! without a record an account counts as open only if the way in which the transaction failed shows it.

use serde::{Deserialize, Serialize};

use crate::{AccountId, BrokerId, Detail, Operation, Reason, Status, Transaction, View};

/// The [`Detail`] of a failed transaction of the venue's whose failure does not show that all its accounts were open.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Unopened {
    /// A bit for each account that it names, in order, which is set if that was not open. A range may name thousands.
    bits: Vec<u8>,
    pub(crate) reason: Option<Reason>,
    pub(crate) member: Option<u8>,
}

/// What a movement can fail with once its accounts are found. Any other status, also of a later level, gets a record.
const FAILURES_WITH_OPEN_ACCOUNTS: [Status; 11] = [
    Status::NotPermitted,
    Status::Frozen,
    Status::Suspended,
    Status::Matured,
    Status::OffMarket,
    Status::OverLimit,
    Status::Overflow,
    Status::TooSmall,
    Status::RuleDenied,
    Status::RuleFailed,
    Status::InsufficientFunds,
];

fn named(transaction: &Transaction) -> impl Iterator<Item = (usize, AccountId)> {
    transaction.named_accounts().flat_map(|(first, count)| first.range(count)).enumerate()
}

/// Whether a transaction of the venue's can have failed so only if this account, which it names, was open.
fn shows_open(
    transaction: &Transaction,
    status: Status,
    detail: Option<&Detail>,
    account: AccountId,
) -> bool {
    let passed_accounts = FAILURES_WITH_OPEN_ACCOUNTS.contains(&status);
    match &transaction.operation {
        Operation::Move(_) => passed_accounts,
        Operation::Atomic(members) => {
            let failed = detail.and_then(Detail::failed_member).map_or(0, usize::from);
            let checked = members.iter().take(failed + usize::from(passed_accounts));
            checked.flat_map(|member| member.accounts()).any(|it| it == account)
        }
        Operation::OpenAccounts { count, .. } => *count == 1 && status == Status::AlreadyExists,
        Operation::Issue { .. } => status == Status::Overflow,
        Operation::Retire { .. } => status == Status::InsufficientFunds,
        _ => false,
    }
}

impl Unopened {
    /// Completes the `detail` of a transaction that was just executed on `view`.
    #[inline]
    pub fn note(transaction: &Transaction, status: Status, view: &impl View, detail: &mut Option<Detail>) {
        if Self::is_lacking(transaction, status, detail.as_ref()) {
            Self::mark(transaction, |account| view.account(account).is_none(), detail);
        }
    }

    /// Whether a transaction needs this record, and its `detail` is none.
    #[inline]
    pub fn is_lacking(transaction: &Transaction, status: Status, detail: Option<&Detail>) -> bool {
        status != Status::Ok
            && transaction.by == BrokerId::VENUE
            && !matches!(detail, Some(Detail::Unopened(_)))
            && named(transaction).any(|(_, account)| !shows_open(transaction, status, detail, account))
    }

    /// Whether an account that a failed transaction of the venue's names is known to have been open then.
    pub fn was_open(
        transaction: &Transaction,
        status: Status,
        detail: Option<&Detail>,
        account: AccountId,
    ) -> bool {
        match detail {
            Some(Detail::Unopened(unopened)) => !unopened.contains(transaction, account),
            _ => shows_open(transaction, status, detail, account),
        }
    }

    /// Adds some of a failed transaction's accounts to its `detail`. That there are none is recorded too.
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
        let (reason, member) = detail.take().map_or((None, None), |it| (it.reason(), it.failed_member()));
        *detail = Some(Detail::Unopened(Box::new(Self { bits, reason, member })));
    }

    /// The accounts, in the order in which its transaction names them.
    pub fn accounts(&self, transaction: &Transaction) -> impl Iterator<Item = AccountId> {
        named(transaction).filter(|&(place, _)| self.has_bit(place)).map(|(_, account)| account)
    }

    /// Whether an account is one of them. It takes one step for each range, however long that is.
    fn contains(&self, transaction: &Transaction, account: AccountId) -> bool {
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
