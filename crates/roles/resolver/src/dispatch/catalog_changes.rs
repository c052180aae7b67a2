//! The latest transactions that change a price, the date or an asset's rule. They are in the log before anyone has
//! executed them, so an executor can be shown them ahead of its own shard.
//!
//! A chunk gets only those of the assets that it moves. Otherwise each would carry thousands while a book is marked to market.

use std::collections::VecDeque;

use keelhaul_clearing::{AssetId, Operation, Packed, Packer, Seq, Transaction};
use rustc_hash::FxHashMap;

use super::executor_pool::Seen;

/// Changes that are remembered for executors that have not seen them.
const CHANGES_MAX: usize = 16_384;
/// A chunk whose rules may ask about any asset gets only the latest so many.
const UNSELECTED_MAX: usize = 4096;
/// Installations that are remembered, of which each may be 64 KiB. An executor that misses one gets it with its shard, a little later.
const INSTALLS_MAX: usize = 32;

struct Change {
    numbered: (Seq, Transaction),
    /// `None` stands for the date.
    asset: Option<AssetId>,
    /// The place of the change before it to the same asset.
    previous: Option<usize>,
}

#[derive(Default)]
pub(super) struct CatalogChanges {
    changes: VecDeque<Change>,
    /// The place of the first of them, among all that there have been.
    first: usize,
    /// The place of each asset's last change.
    latest: FxHashMap<Option<AssetId>, usize>,
    /// Those that install a rule. They are committed and will succeed, so an executor keeps them.
    installs: VecDeque<(Seq, Transaction)>,
}

impl CatalogChanges {
    pub fn push(&mut self, seq: Seq, transaction: &Transaction) {
        if self.changes.len() == CHANGES_MAX
            && let Some(oldest) = self.changes.pop_front()
        {
            if self.latest[&oldest.asset] == self.first {
                self.latest.remove(&oldest.asset);
            }
            self.first += 1;
        }
        let asset = match transaction.operation {
            Operation::SetPrice { asset, .. } | Operation::SetRule { asset, .. } => Some(asset),
            _ => None,
        };
        let previous = self.latest.insert(asset, self.first + self.changes.len());
        self.changes.push_back(Change { numbered: (seq, transaction.clone()), asset, previous });
    }

    pub fn push_install(&mut self, seq: Seq, transaction: &Transaction) {
        if seq > self.last_install() {
            self.installs.push_back((seq, transaction.clone()));
            self.installs.drain(..self.installs.len().saturating_sub(INSTALLS_MAX));
        }
    }

    pub fn last_install(&self) -> Seq {
        self.installs.back().map_or(Seq(0), |&(seq, _)| seq)
    }

    pub fn forget_after(&mut self, seq: Seq) {
        while let Some(Change { asset, previous, .. }) = self.changes.pop_back_if(|it| it.numbered.0 > seq) {
            self.latest.remove(&asset);
            self.latest.extend(previous.filter(|&place| place >= self.first).map(|place| (asset, place)));
        }
    }

    /// The changes after a transaction to the date and to some assets, or else to any, in order.
    fn after(&self, seen: Seq, assets: Option<impl Iterator<Item = AssetId>>) -> Vec<&(Seq, Transaction)> {
        let unseen = self.changes.partition_point(|it| it.numbered.0 <= seen);
        let Some(assets) = assets.filter(|_| unseen < self.changes.len()) else {
            let start = unseen.max(self.changes.len().saturating_sub(UNSELECTED_MAX));
            return self.changes.range(start..).map(|it| &it.numbered).collect();
        };
        let is_unseen = |&place: &usize| place >= self.first + unseen;
        let last_of = |asset| self.latest.get(&asset).copied().filter(is_unseen);
        let mut lasts = Vec::from_iter(assets.map(Some).chain([None]).filter_map(last_of));
        lasts.sort_unstable();
        lasts.dedup();
        let at = |place: usize| &self.changes[place - self.first];
        let chain = |last| std::iter::successors(Some(last), |&place| at(place).previous.filter(is_unseen));
        let mut found = Vec::from_iter(lasts.into_iter().flat_map(chain).map(|place| &at(place).numbered));
        found.sort_unstable_by_key(|(seq, _)| seq);
        found
    }

    /// What an executor has not seen. Without `assets`, its chunk's rules may ask about any.
    pub fn unseen(&self, seen: Seen, assets: Option<impl Iterator<Item = AssetId>>) -> Unseen {
        Unseen {
            installs: self.installs.iter().filter(|(seq, _)| *seq > seen.installs).cloned().collect(),
            changes: self.after(seen.changes, assets).into_iter().cloned().collect(),
        }
    }
}

pub(super) struct Unseen {
    installs: Vec<(Seq, Transaction)>,
    changes: Vec<(Seq, Transaction)>,
}

impl Unseen {
    /// A chunk's `own` transactions, among these.
    pub fn interleave(&self, own: &[(Seq, &Transaction)]) -> Packed<(Seq, Transaction)> {
        let mut changes = self.changes.iter().peekable();
        let mut transactions = Packer::default();
        self.installs.iter().for_each(|it| transactions.push(it));
        for &(seq, transaction) in own {
            while let Some(earlier) = changes.next_if(|(changed_at, _)| *changed_at < seq) {
                transactions.push(earlier);
            }
            // In a chunk that was cut on a wrong guess, a number may by now be that of an `install_rule` which fails.
            if transaction.operation.may_call_rules() {
                transactions.push_alike(&(seq, transaction));
            }
        }
        transactions.take()
    }
}

#[test]
fn a_chunk_gets_just_the_unseen_changes_of_its_assets_and_the_date_whatever_was_forgotten() {
    use keelhaul_clearing::{BrokerId, Date, Price};
    let (mut changes, mut all) = (CatalogChanges::default(), VecDeque::new());
    for seq in (1..3 * CHANGES_MAX as u64).map(Seq) {
        let asset = AssetId((seq.0.pow(2) % if seq.0 % 2 == 0 { 20_011 } else { 11 }) as u32);
        let operation = match asset.0 {
            0 => Operation::SetDate { date: Date(1) },
            _ => Operation::SetPrice { asset, price: Price(1) },
        };
        changes.push(seq, &Transaction { by: BrokerId::VENUE, operation });
        all.push_back((seq, asset));
        all.drain(..all.len().saturating_sub(CHANGES_MAX));
        if seq.0 % 499 == 0 {
            changes.forget_after(Seq(seq.0 - 40));
            all.truncate(all.len() - 40);
            let (seen, assets) = (Seq(seq.0 / 2), [3, 16, 3, 100, asset.0].map(AssetId));
            let wanted =
                all.iter().filter(|(at, asset)| *at > seen && (asset.0 == 0 || assets.contains(asset)));
            assert!(
                changes.after(seen, Some(assets.into_iter())).iter().map(|it| it.0).eq(wanted.map(|it| it.0))
            );
            assert!(changes.latest.values().all(|&place| place >= changes.first));
        }
    }
}
