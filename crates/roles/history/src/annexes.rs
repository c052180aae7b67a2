//! The annexes that wait to be stored.
//!
//! A file of transactions keeps the annex of each batch that it has any of, since a recovery may have only that file. So no
//! file is stored before its last batch is sealed.

use std::collections::VecDeque;

use bytes::Bytes;
use keelhaul_clearing::Seq;

use crate::index::Span;

/// Those of consecutive batches, each with its batch's last transaction. That of a batch which has none is empty.
#[derive(Clone, Debug, Default)]
pub(crate) struct Annexes {
    /// The first batch holds the transaction after this.
    after: Seq,
    batches: VecDeque<(Seq, Bytes)>,
}

impl Annexes {
    /// The last transaction whose annex is here, or is no longer needed.
    pub fn end(&self) -> Seq {
        self.batches.back().map_or(self.after, |&(last, _)| last)
    }

    /// The transaction whose annex comes next, unless that is after `last`.
    pub fn wanted_by(&self, last: Seq) -> Option<Seq> {
        (self.end() < last).then(|| Seq(self.end().0 + 1))
    }

    /// Adds that of the batch which holds a transaction, if that is the next.
    pub fn push(&mut self, held: Seq, last: Seq, annex: Bytes) {
        if held.0 == self.end().0 + 1 {
            self.batches.push_back((last, annex));
        }
    }

    pub fn begin_after(&mut self, seq: Seq) {
        let after = std::mem::replace(&mut self.after, seq);
        while self.batches.pop_front_if(|(last, _)| *last <= seq || seq < after).is_some() {}
    }

    pub fn of(&self, span: Span) -> Vec<Bytes> {
        assert!(self.after < span.first && span.last <= self.end(), "all the span's batches are here");
        let [first, last] = [span.first, span.last].map(|seq| self.batches.partition_point(|it| it.0 < seq));
        self.batches.range(first..=last).map(|(_, annex)| annex.clone()).filter(|it| !it.is_empty()).collect()
    }
}
