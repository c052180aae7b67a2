//! The annexes that wait to be stored, and those that are read back.
//!
//! A file of transactions keeps the annex of each batch that it has any of, since a recovery may have only that file. So no
//! file is stored before its last batch is sealed.

use std::{collections::VecDeque, ops::RangeInclusive};

use bytes::Bytes;
use keelhaul_clearing::Seq;
use keelhaul_sequencing::{AnnexKey, AnnexKeys};
use keelhaul_store::VenueStore;

use crate::index::Span;

/// Each comes from one version of the store's key, which no poster has.
pub fn annex_keys(store: &VenueStore) -> AnnexKeys {
    let store = store.clone();
    AnnexKeys::new(move |version| store.derive_from(version, "the key of the annexes").map(AnnexKey))
}

/// The annexes that one file keeps, each with its batch's transactions unless it only stands in for a lost one.
#[derive(Default)]
pub struct FileAnnexes(Vec<(Option<RangeInclusive<Seq>>, Bytes)>);

impl FileAnnexes {
    /// Finds out whose each is.
    pub fn open(keys: &AnnexKeys, sealed: Vec<Bytes>) -> Self {
        Self(
            sealed.into_iter().map(|sealed| (keys.open(&sealed).map(|annex| annex.span()), sealed)).collect(),
        )
    }

    /// That of a batch which ends in the file. It is empty if the batch is from before the switch. If the history now ends
    /// within a batch, it is the annex of the longer one.
    pub fn of(&self, batch: &RangeInclusive<Seq>) -> Option<Bytes> {
        let is_later = |span: &RangeInclusive<Seq>| span.start() > batch.end();
        if self.0.first().is_none_or(|(span, _)| span.as_ref().is_some_and(is_later)) {
            return Some(Bytes::new());
        }
        let is_own = |span: &RangeInclusive<Seq>| span.start() == batch.start() && span.end() >= batch.end();
        self.0.iter().find(|(span, _)| span.as_ref().is_some_and(is_own)).map(|(_, it)| it.clone())
    }

    /// The transactions of each batch.
    pub fn spans(&self) -> impl Iterator<Item = &RangeInclusive<Seq>> {
        self.0.iter().filter_map(|(span, _)| span.as_ref())
    }
}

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
