//! Taking struck requests out of the pipeline, and admitting the rest anew.
//!
//! Of the state, only the request that is under way ever needs to be undone.

use keelhaul_clearing::{BrokerId, Seq};
use keelhaul_engine::{Engine, Waiting};
use keelhaul_protocol::log::{LogIndex, Request, rulings::Place};
use keelhaul_sequencing::{Admitted, Authorizer, Registry};

use super::Pipeline;
use crate::entry::{NumberedEntry, Sender};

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

    /// The same requests' senders, each with its entry and its last transaction.
    pub fn senders_from(&self, seq: Seq) -> impl Iterator<Item = (Option<BrokerId>, LogIndex, Seq)> {
        let entries = self.entries.range(self.entries.partition_point(|entry| entry.last < seq)..);
        entries.flat_map(move |entry| {
            let last = |sender: &Sender| Seq(entry.last.0 - entry.length as u64 + u64::from(sender.end));
            let senders = &entry.senders[entry.senders.partition_point(|it| last(it) < seq)..];
            senders.iter().map(move |sender| (sender.broker, entry.index, last(sender)))
        })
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

    /// The last transaction of the entries up to this one. For a released entry, it may be any executed one.
    pub fn last_of(&self, index: LogIndex) -> Seq {
        let count = self.entries.partition_point(|entry| entry.index <= index);
        count.checked_sub(1).map_or(Seq(0), |place| self.entries[place].last)
    }

    /// Strikes those of these requests that it holds, and says whether that changed any numbers. `past` makes the registry
    /// as of the last entry that was released.
    pub fn strike(
        &mut self,
        places: impl IntoIterator<Item = Place>,
        keys: &Authorizer,
        past: impl FnOnce() -> Registry,
        engine: &mut Engine,
    ) -> bool {
        let begun = self.begun();
        let done =
            self.numbered_from(Seq(0)).take_while(|&(.., last)| last <= self.executed).last().map(|it| it.0);
        let is_news = |place: &Place| {
            let queued = place.index.0.checked_sub(self.released.next().0);
            let entry = queued.and_then(|queued| self.entries.get_mut(queued as usize));
            entry.is_some_and(|entry| entry.command.strike(place.request))
        };
        let Some(first) = places.into_iter().filter(is_news).min() else { return false };
        assert!(done < Some(first), "nothing is struck that this resolver may have shown");
        if let Some(begun) = begun.filter(|begun| begun.place == first) {
            engine.undo(&mut self.book, (self.executed.0 + 1 - begun.first.0) as usize);
            self.executed = Seq(begun.first.0 - 1);
        }

        self.kept.clear();
        let mut numbering = self.numbering.lock();
        assert_eq!(numbering.registry.position(), self.latest.position, "the intake is drained");
        (numbering.registry, self.transactions) = (past(), Waiting::after(self.executed));
        numbering.level = self.entries[0].level_before;
        let mut admission = numbering.admission(keys);
        for NumberedEntry { index, link, command, credentials, fetched, .. } in
            std::mem::take(&mut self.entries)
        {
            let entry = NumberedEntry::admit(&mut admission, index, link, command, credentials)
                .expect("it was admitted before");
            for (first, transactions) in entry.admitted.sequenced(&entry.command) {
                let executed = (self.executed.0 + 1).saturating_sub(first.0);
                let waiting = Vec::from_iter(transactions.iter().skip(executed as usize));
                self.kept.push(self.transactions.seqs().end, &waiting, None);
                self.transactions.push(waiting);
            }
            self.latest = entry.after;
            self.entries.push_back(NumberedEntry { fetched, ..entry });
        }
        self.hidden = 0;
        true
    }
}
