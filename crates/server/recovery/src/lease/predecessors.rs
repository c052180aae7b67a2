//! The generations from before this one, by the store's marks.
//!
//! Names have no order. Ledgers that have lost this generation's succession name an earlier one, and must not be taken to
//! name a successor.

use std::{collections::BTreeSet, io};

use keelhaul_disk::Worker;
use keelhaul_protocol::{
    Time,
    settlement::GenerationName,
    timing::{LEASE_RENEWAL_PERIOD, Periodic},
};
use keelhaul_store::{Store, VenueStore};

pub struct Predecessors {
    store: VenueStore,
    /// Those that had drawn a name. Every recovery draws a new one, so none of them can come again.
    names: Option<BTreeSet<GenerationName>>,
    worker: Worker<io::Result<BTreeSet<GenerationName>>>,
    timer: Periodic,
}

impl Predecessors {
    pub fn new(store: VenueStore) -> Self {
        Self {
            names: (store.generation() <= 1).then(BTreeSet::new),
            worker: Worker::new("predecessors", store.is_simulated()),
            timer: Periodic::new(LEASE_RENEWAL_PERIOD),
            store,
        }
    }

    /// Whether another generation came before this one. That may be unknown until the store has been read.
    pub fn contains(&self, name: GenerationName) -> Option<bool> {
        if name == GenerationName::default() {
            Some(true)
        } else {
            Some(self.names.as_ref()?.contains(&name))
        }
    }

    /// Reads the store, until that has once succeeded.
    pub fn advance(&mut self, now: Time) {
        if self.names.is_none() && !self.worker.is_busy() && self.timer.due(now) {
            let store = self.store.clone();
            self.worker.start(move || {
                let earlier = store.names()?.into_iter().filter(|&(number, _)| number < store.generation());
                Ok(earlier.map(|(_, name)| GenerationName(name)).collect())
            });
        }
        if let Some(Ok(names)) = self.worker.poll() {
            self.names = Some(names);
        }
    }
}
