//! What a transaction will probably touch, so that a state can load it into the cache beforehand.
//!
//! A wrong or missing guess costs time, and never changes a result.

use crate::{
    AccountId, AssetId, BrokerId, Entitlement, Instruction, Movement, OpenItems, Operation, Order, Record,
    Reservation, Reserved, RowKey, Table, Transaction,
};

/// Some accounts, and what is wanted of them.
#[derive(Clone, Copy, Debug)]
pub struct Touch {
    /// Two accounts, or the same one twice.
    pub accounts: [AccountId; 2],
    /// The asset, which means nothing if the reach is [`Reach::Accounts`].
    pub asset: AssetId,
    /// How much is wanted.
    pub reach: Reach,
    /// The broker that needs an authority over any of them that it does not carry. The venue needs none.
    pub trader: BrokerId,
}

/// How far a [`Touch`] goes. Each includes those before it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Reach {
    /// The accounts' records.
    Accounts,
    /// The asset's record.
    Asset,
    /// The accounts' balances of the asset.
    Balances,
    /// Their balances of its cash.
    Cash,
    /// The same of its issuer, which takes the second account's place.
    Issuer,
}

/// Which accounts of a range are touched.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Ranges {
    /// Neighbours share cache lines, so some stand for all.
    Sampled,
    /// All.
    Whole,
}

impl RowKey {
    /// The rows that may go with a balance.
    #[inline]
    pub fn beside_balance(account: AccountId, asset: AssetId) -> [Self; 4] {
        [
            Reserved::key((account, asset)),
            Entitlement::key((account, asset)),
            Order::key((account, asset, false)),
            Order::key((account, asset, true)),
        ]
    }
}

impl Transaction {
    /// Gives `visit` the key of each instruction or reservation that it names.
    #[inline]
    pub fn for_each_named_row(&self, mut visit: impl FnMut(RowKey)) {
        use Operation as Op;
        match self.operation {
            Op::Instruct { id, .. } | Op::SetHold { id, .. } | Op::Cancel { id } => {
                visit(Instruction::key(id))
            }
            Op::Reserve { account, reference, .. }
            | Op::Release { account, reference, .. }
            | Op::Capture { account, reference, .. } => {
                visit(Reservation::key((account, reference)));
            }
            _ => self.items().iter().for_each(|item| visit(Instruction::key(item.id))),
        }
    }

    /// Gives `visit` the key of each count of open items that it may change. `row` gives the rows that it names.
    #[inline]
    pub fn for_each_count<'a>(
        &self,
        row: impl Fn(RowKey) -> Option<&'a [u8]>,
        mut visit: impl FnMut(RowKey),
    ) {
        use Operation as Op;
        match self.operation {
            Op::Instruct { .. } | Op::Reserve { .. } | Op::Order { .. } | Op::WithdrawOrder { .. } => {
                visit(OpenItems::key(self.by));
            }
            _ => self.for_each_named_row(|key| match (key.table, row(key)) {
                (Table::Instruction, Some(row)) => visit(OpenItems::key(Instruction::decode(row).maker)),
                (_, Some(row)) => visit(OpenItems::key(Reservation::decode(row).maker)),
                (_, None) => {}
            }),
        }
    }

    /// Gives `visit` what else it is likely to touch. That can depend on the rows that it names, which `row` gives.
    #[inline]
    pub fn for_each_touch<'a>(
        &self,
        ranges: Ranges,
        row: impl Fn(RowKey) -> Option<&'a [u8]>,
        mut visit: impl FnMut(Touch),
    ) {
        use Operation as Op;
        let of = |accounts, asset, reach| Touch { accounts, asset, reach, trader: BrokerId::VENUE };
        let records = |accounts| of(accounts, AssetId(0), Reach::Accounts);
        let sample = |first: AccountId, count: u32, step| {
            let step = if ranges == Ranges::Sampled { step } else { 1 };
            (0..count + step - 1)
                .step_by(step as usize)
                .map(move |nth| [AccountId(first.0.wrapping_add(nth.min(count.saturating_sub(1)))); 2])
        };
        match self.operation {
            Op::Move(_) | Op::Atomic(_) | Op::Settle { .. } | Op::Capture { .. } | Op::Order { .. } => {
                let trader = if self.items().is_empty() { self.by } else { BrokerId::VENUE };
                self.for_each_call(row, |&movement| {
                    visit(match movement {
                        Movement::Transfer { from, to, asset, .. }
                        | Movement::Sweep { from, to, asset, .. } => of([from, to], asset, Reach::Balances),
                        Movement::Trade { buyer, seller, asset, .. } => {
                            Touch { trader, ..of([buyer, seller], asset, Reach::Cash) }
                        }
                        Movement::Subscribe { account, asset, .. }
                        | Movement::Redeem { account, asset, .. } => of([account; 2], asset, Reach::Issuer),
                    });
                });
            }
            Op::OpenAccounts { first, count, .. } => sample(first, count, 16).map(records).for_each(visit),
            Op::Issue { asset, first, count, .. } => sample(first, count, if count > 16 { 4 } else { 1 })
                .for_each(|some| visit(of(some, asset, Reach::Balances))),
            Op::PayHolders { asset, first, count } | Op::FillOrders { asset, first, count } => {
                sample(first, count, 1).for_each(|some| visit(of(some, asset, Reach::Cash)));
            }
            Op::Retire { asset, account, .. } => visit(of([account; 2], asset, Reach::Balances)),
            Op::WithdrawOrder { account, asset, .. } => visit(of([account; 2], asset, Reach::Cash)),
            Op::Reserve { account, ref pledge, .. } => {
                visit(of([account, pledge.to], pledge.asset, Reach::Balances))
            }
            Op::Instruct { id, ref deal, .. } => visit(of([id.seller, id.buyer], deal.asset, Reach::Asset)),
            Op::SetHold { id, .. } | Op::Cancel { id } => visit(records([id.seller, id.buyer])),
            Op::SetAuthority { account, broker, .. } => {
                visit(Touch { trader: broker, ..records([account; 2]) })
            }
            Op::Release { account, reference, .. } => {
                if let Some(Reservation { pledge, .. }) =
                    row(Reservation::key((account, reference))).map(Record::decode)
                {
                    visit(of([account, pledge.to], pledge.asset, Reach::Balances));
                }
            }
            Op::SetFrozen { account, .. } | Op::SetAccount { account, .. } => visit(records([account; 2])),
            ref other => {
                if let Some(asset) = other.profile().subject {
                    visit(of([AccountId::FEES; 2], asset, Reach::Asset));
                }
            }
        }
    }
}
