//! A broker's stream, used in every way that the interface allows and some that it must refuse.

use std::ops::Range;

use keelhaul_clearing::{BrokerId, Transaction};
use keelhaul_history_checker::Submit;
use keelhaul_protocol::{
    api::REQUEST_TRANSACTIONS_MAX,
    log::{Reference, StreamId},
};
use rand::Rng;

use crate::SeededRng;

/// Further ahead than any stream gets.
const GAP: u64 = 1_000_000;

pub(crate) struct Stream {
    pub id: StreamId,
    /// Every transaction that has been given a number.
    numbered: Vec<Transaction>,
    /// How many of them are known to be applied.
    applied: usize,
    pub in_flight: usize,
    /// How much to send again at once, if the last answer was that a request was too large.
    pub fits: Option<u32>,
}

impl Stream {
    pub fn new(broker: BrokerId, name: &str, numbered: Vec<Transaction>) -> Self {
        Self { id: StreamId { broker, name: name.into() }, numbered, applied: 0, in_flight: 0, fits: None }
    }

    pub fn has_begun(&self) -> bool {
        self.applied > 0
    }

    pub fn is_settled(&self) -> bool {
        self.applied == self.numbered.len()
    }

    pub fn learn_next(&mut self, next: u64) {
        self.applied = self.applied.max(next as usize - 1).min(self.numbered.len());
    }

    /// All that is not known to be applied, or as much of it as fits.
    pub fn unsettled(&self) -> Submit {
        let end = self.fits.map_or(usize::MAX, |fits| self.applied + fits as usize);
        self.request(self.applied..self.numbered.len().min(end))
    }

    /// Its first transaction again, if that is known to be applied.
    pub fn oldest(&self) -> Option<Submit> {
        self.has_begun().then(|| self.request(0..1))
    }

    /// The next request, which may use up `fresh` transactions. It need not wait for those in flight.
    pub fn draw(&mut self, fresh: Vec<Transaction>, rng: &mut SeededRng) -> Submit {
        let (end, earlier) = (self.numbered.len(), rng.random_range(0..=self.applied));
        let stray = |number| Submit {
            reference: Some(Reference::Stream(self.id.clone(), number)),
            transactions: fresh[..1].iter().collect(),
        };
        match rng.random_range(0..40) {
            0 => stray(end as u64 + GAP),
            1 if earlier > 0 => stray(earlier as u64),
            2..4 if earlier < end => self.request(earlier..end.min(earlier + 2 * fresh.len())),
            choice if !self.is_settled() && (self.in_flight == 0 || choice < 10) => self.unsettled(),
            choice => {
                // A request may begin with what was sent before.
                let overlap = if choice < 14 { fresh.len().min(end) } else { 0 };
                self.numbered.extend(fresh);
                self.request(end - overlap..self.numbered.len())
            }
        }
    }

    fn request(&self, places: Range<usize>) -> Submit {
        let places = places.start..places.end.min(places.start + REQUEST_TRANSACTIONS_MAX);
        let reference = Some(Reference::Stream(self.id.clone(), places.start as u64 + 1));
        Submit { reference, transactions: self.numbered[places].iter().collect() }
    }
}
