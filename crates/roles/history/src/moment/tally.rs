//! Adding up lines that come in any order, in bounded memory.

use std::ops::RangeInclusive;

use keelhaul_clearing::{AccountId, AssetId};
use keelhaul_protocol::history::moment::PositionKey;

use super::selection::Selection;

/// A line, or a sum of some. On its way that may pass either end of the range of amounts, and come back.
pub(super) type Sum = (PositionKey, i64);

/// Sums for some accounts, within a window. When there are too many, the window is made to end sooner.
pub(super) struct Tally {
    pub accounts: Selection,
    pub first: PositionKey,
    pub last: PositionKey,
    /// Those to which more may be added.
    open: Vec<Sum>,
    open_max: usize,
    /// Those that are complete and not 0, in order.
    pub closed: Vec<Sum>,
}

impl Tally {
    pub fn new(accounts: Selection, window: RangeInclusive<PositionKey>, open_max: usize) -> Self {
        let (first, last) = window.into_inner();
        Self { accounts, first, last, open: Vec::new(), open_max, closed: Vec::new() }
    }

    #[inline]
    pub fn add(&mut self, account: AccountId, asset: AssetId, amount: i64) {
        let key = PositionKey::new(account, asset);
        if (self.first..=self.last).contains(&key) && self.accounts.contains(account) {
            self.open.push((key, amount));
            if self.open.len() == self.open_max {
                self.make_room();
            }
        }
    }

    /// Adds the same for each account of a range.
    pub fn add_range(&mut self, first: AccountId, count: u32, asset: AssetId, amount: i64) {
        let within = first.max(self.first.account()).0..=(first.0 + (count - 1)).min(self.last.account().0);
        within.for_each(|account| self.add(AccountId(account), asset, amount));
    }

    #[cold]
    fn make_room(&mut self) {
        add_up(&mut self.open);
        if self.open.len() > self.open_max / 2 {
            self.open.truncate(self.open_max / 2);
            self.last = self.open[self.open.len() - 1].0;
        }
    }

    /// Closes the sums up to a place, for which every line has come.
    pub fn close_through(&mut self, last: PositionKey) {
        let mut complete = Vec::with_capacity(self.open.len());
        complete.extend(self.open.extract_if(.., |&mut (key, _)| key <= last));
        add_up(&mut complete);
        self.closed.append(&mut complete);
    }
}

fn add_up(sums: &mut Vec<Sum>) {
    sums.sort_unstable_by_key(|&(key, _)| key);
    sums.dedup_by(|next, kept| (next.0 == kept.0).then(|| kept.1 = kept.1.wrapping_add(next.1)).is_some());
    sums.retain(|&(_, sum)| sum != 0);
}
