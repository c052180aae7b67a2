//! The rows that a `settle`, a `capture` or an `order` is expected to find, which its executor must be sent.

use std::collections::{BTreeMap, VecDeque};

use keelhaul_clearing::{Row, RowKey, RowValue, RuleId, Seq, Transaction, View};
use keelhaul_engine::Book;
use keelhaul_state::Catalog;

use super::upcoming::Upcoming;

/// The instructions and reservations that are in the log but not yet in the state, where their assets have rules.
#[derive(Default)]
pub(super) struct UpcomingRows {
    rows: BTreeMap<RowKey, (Seq, RowValue)>,
    order: VecDeque<(Seq, RowKey)>,
}

impl UpcomingRows {
    #[inline]
    pub fn expect(&mut self, seq: Seq, transaction: &Transaction, catalog: &Catalog) {
        let has_rule = |asset| catalog.asset(asset).is_some_and(|record| record.rule != RuleId::NONE);
        if let Some(Row { key, value }) = transaction.expected_row(has_rule) {
            self.rows.insert(key, (seq, value));
            self.order.push_back((seq, key));
        }
    }

    /// Forgets what was expected of transactions that are now executed.
    pub fn catch_up(&mut self, executed: Seq) {
        while let Some((seq, key)) = self.order.pop_front_if(|&mut (seq, _)| seq <= executed) {
            if self.rows.get(&key).is_some_and(|&(latest, _)| latest == seq) {
                self.rows.remove(&key);
            }
        }
    }

    pub fn get<'a>(&'a self, key: RowKey, book: &'a Book) -> Option<&'a [u8]> {
        self.rows.get(&key).map(|(_, value)| &**value).or_else(|| book.row(key))
    }

    /// Those that the rules of some transactions depend on.
    pub fn for_chunk(&self, seqs: &[Seq], upcoming: Upcoming) -> BTreeMap<RowKey, RowValue> {
        let mut found = BTreeMap::new();
        let mut find = |key| found.extend(self.rows.get(&key).map(|(_, value)| (key, value.clone())));
        if !self.rows.is_empty() {
            seqs.iter().for_each(|&seq| upcoming.get(seq).rows_for_rules(&mut find));
        }
        found
    }
}
