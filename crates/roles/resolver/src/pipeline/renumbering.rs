//! Taking struck requests out of the pipeline, and admitting the rest anew.
//!
//! The registry runs ahead of execution and cannot go back. So a copy of it is put aside now and then, from which it
//! is made again. Of the state, only the request that is under way ever needs to be undone.

use std::sync::Arc;

use keelhaul_clearing::Seq;
use keelhaul_engine::Engine;
use keelhaul_protocol::{
    archive::Block,
    log::{LogIndex, Request, rulings::Place},
};
use keelhaul_sequencing::{Admitted, Authorizer, Registry};

use super::Pipeline;
use crate::{block_buffer::size_of_block, entry::NumberedEntry, transaction_queue::TransactionQueue};

/// A new copy is made once the blocks since the last take this much. Each copy costs up to a few milliseconds, in pages
/// that are no longer shared, and admitting so many blocks again takes some tens.
const REPLAY_BYTES_MAX: usize = 32 << 20;

/// All that it takes to make the registry as of the last finished entry.
pub(super) struct Past {
    registry: Registry,
    blocks: Vec<Arc<Block>>,
    /// Blocks from before the copy. To free them all at once would stall the thread.
    stale: Vec<Arc<Block>>,
    bytes: usize,
    /// A later copy, which serves once its entries are finished.
    next: Option<Registry>,
}

impl Past {
    pub fn new(registry: Registry) -> Self {
        Self { registry, blocks: Vec::new(), stale: Vec::new(), bytes: 0, next: None }
    }

    /// Takes the block that was just finished, and gives a few that it no longer needs.
    pub fn push(
        &mut self,
        block: &Arc<Block>,
        copy_present: impl FnOnce() -> Registry,
    ) -> impl Iterator<Item = Arc<Block>> {
        self.bytes += size_of_block(block);
        self.blocks.push(block.clone());
        if self.bytes > REPLAY_BYTES_MAX {
            self.next.get_or_insert_with(copy_present);
        }
        if let Some(next) = self.next.take_if(|next| next.position().index == block.index) {
            (self.registry, self.bytes) = (next, 0);
            self.stale.extend(self.blocks.drain(..).rev());
        }
        self.stale.drain(self.stale.len().saturating_sub(4)..)
    }

    fn replay(&mut self) -> Registry {
        for block in self.blocks.drain(..) {
            self.registry.admit(block.index, block.link, &block.command).expect("it was admitted before");
        }
        (self.bytes, self.next) = (0, None);
        self.registry.clone()
    }
}

/// A request of which some transactions are executed, and some are not.
pub(crate) struct Begun {
    pub place: Place,
    pub first: Seq,
    pub last: Seq,
}

impl Pipeline {
    /// The requests that have numbers, from the one with this transaction on, each with its first and its last.
    pub fn numbered_from(&self, seq: Seq) -> impl Iterator<Item = (Place, &Request, Seq, Seq)> {
        let entries = self.entries.range(self.entries.partition_point(|entry| entry.last < seq)..);
        entries.flat_map(NumberedEntry::numbered).skip_while(move |&(.., last)| last < seq)
    }

    /// The requests from a place on, with or without numbers, but for those of repeated bundles.
    pub fn requests_from(&self, from: Place) -> impl Iterator<Item = (Place, &Request)> {
        let entries = self.entries.range(self.entries.partition_point(|entry| entry.index < from.index)..);
        let counted = entries.filter(|entry| matches!(entry.admitted, Admitted::Bundle(..)));
        counted.flat_map(NumberedEntry::requests).skip_while(move |&(place, _)| place < from)
    }

    pub fn begun(&self) -> Option<Begun> {
        let (place, _, first, last) = self.numbered_from(Seq(self.executed.0 + 1)).next()?;
        (first <= self.executed).then_some(Begun { place, first, last })
    }

    /// The first request that has left no trace in the state, or none that cannot be undone.
    pub fn first_revocable(&self, engine: &Engine) -> Place {
        let mut requests = self.numbered_from(Seq(self.executed.0 + 1));
        let found = requests.find(|&(_, _, first, _)| engine.can_undo_from(first));
        found.map_or(Place::first_in(self.taken().next()), |(place, ..)| place)
    }

    /// The last transaction of the entries up to this one. For a finished entry, it may be any executed one.
    pub fn last_of(&self, index: LogIndex) -> Seq {
        let count = self.entries.partition_point(|entry| entry.index <= index);
        count.checked_sub(1).map_or(Seq(0), |place| self.entries[place].last)
    }

    /// Strikes those of these requests that it holds, and says whether that changed any numbers.
    pub fn strike(
        &mut self,
        places: impl IntoIterator<Item = Place>,
        keys: &Authorizer,
        engine: &mut Engine,
    ) -> bool {
        let begun = self.begun();
        let done =
            self.numbered_from(Seq(0)).take_while(|&(.., last)| last <= self.executed).last().map(|it| it.0);
        let is_news = |place: &Place| {
            let queued = place.index.0.checked_sub(self.finished.next().0);
            let entry = queued.and_then(|queued| self.entries.get_mut(queued as usize));
            entry.is_some_and(|entry| entry.command.strike(place.request))
        };
        let Some(first) = places.into_iter().filter(is_news).min() else { return false };
        assert!(done < Some(first), "nothing is struck that this resolver may have shown");
        if let Some(begun) = begun.filter(|begun| begun.place == first) {
            engine.undo(&mut self.book, (self.executed.0 + 1 - begun.first.0) as usize);
            self.executed = Seq(begun.first.0 - 1);
        }

        let mut numbering = self.numbering.lock();
        assert_eq!(numbering.registry.position(), self.latest.position, "the intake is drained");
        (numbering.registry, self.transactions) = (self.past.replay(), TransactionQueue::default());
        numbering.level = self.entries[0].level_before;
        let mut admission = numbering.admission(keys);
        for NumberedEntry { index, link, command, credentials, fetched, .. } in
            std::mem::take(&mut self.entries)
        {
            let entry = NumberedEntry::admit(&mut admission, index, link, command, credentials)
                .expect("it was admitted before");
            for (first, transactions) in entry.admitted.sequenced(&entry.command) {
                let executed = (self.executed.0 + 1).saturating_sub(first.0);
                self.transactions.extend(transactions.iter().skip(executed as usize));
            }
            self.latest = entry.after;
            self.entries.push_back(NumberedEntry { fetched, ..entry });
        }
        self.hidden = 0;
        true
    }
}
