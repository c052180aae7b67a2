//! What an archive adds to [the records](crate::records), and which bodies those make it withhold.
//!
//! A body cannot be taken back, and a node's file may come from any copy of the plan. So the file alone can only make an
//! archive publish less.

use keelhaul_disk::Disk;
use keelhaul_ledger_format::{PublishedKey, Watermarks};
use keelhaul_protocol::{
    Time, Topology,
    mirror::{Choice, Publish},
    settlement::{BatchNumber, GenerationName},
    timing::log_limited,
};
use keelhaul_store::VenueStore;

use crate::records::{Consulted, Keeper, LedgerHistory, Publishing};

/// What the records ask of the entry that follows the ledger's tip.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) enum Restraint {
    /// Only the file's mode counts.
    #[default]
    None,
    /// It has no body, since the records are yet to be read, or to take up this file's choice.
    Unread,
    /// It has no body, and certifies batches up to this one.
    Private(BatchNumber),
}

/// An archive's part in the records.
pub struct Recorder {
    /// That of its own file.
    choice: Choice,
    has_had_mirrors: bool,
    publishing: Keeper<Publishing>,
    ledger: Keeper<LedgerHistory>,
}

impl Recorder {
    /// For the archive with this disk, whose file gives its mode this number and its base ledger this name.
    pub fn new(
        topology: &Topology,
        choice_number: u64,
        ledger_name: Option<GenerationName>,
        store: &VenueStore,
        disk: &dyn Disk,
    ) -> Self {
        let mut ledger = Keeper::new(store.clone(), disk.share(), topology.slot);
        let name = ledger_name.map(|name| (store.generation(), name));
        ledger.learn(LedgerHistory { name, ..LedgerHistory::default() });
        Self {
            choice: Choice { number: choice_number, mode: topology.publish },
            has_had_mirrors: topology.trusts_certificates(),
            publishing: Keeper::new(store.clone(), disk.share(), topology.slot),
            ledger,
        }
    }

    /// Takes in what the base ledger shows, at its last final entry and at its tip, and says when to be called again.
    pub(crate) fn advance(
        &mut self,
        ends: Option<(&Watermarks, &Watermarks)>,
        key: Option<&PublishedKey>,
        now: Time,
    ) -> Time {
        let replaced = key.iter().flat_map(|key| &key.replaced).map(|&(key, _)| key);
        if replaced.clone().any(|key| !self.ledger.known.replaced_keys.contains(&key)) {
            self.ledger.learn(LedgerHistory { replaced_keys: replaced.collect(), name: None });
        }
        let (known, choice) = (self.publishing.known, self.choice);
        if choice.mode == Publish::Never {
            self.publishing.learn(Publishing { choice, ..known });
        }
        if let Some((finalized, tip)) = ends.filter(|_| self.publishing.consulted == Consulted::Store) {
            // The record only grows, so it takes no certificate that a rewrite may drop.
            let private_through = finalized.origin().after.batch;
            let knows_past = self.has_had_mirrors;
            if choice.mode == Publish::Never {
                if !self.publishing.known.is_private() {
                    // The file is outranked, and still its brokers are told that they trade in private.
                    self.publishing.learn(Publishing { private_through, ..known });
                }
            } else if choice >= known.choice {
                if !known.is_open_ended(true) {
                    self.publishing.learn(Publishing { choice, ..known });
                } else if tip.origin().after.batch == private_through {
                    self.publishing.learn(Publishing { choice, private_through, knows_past });
                }
            }
        }
        self.publishing.advance(now).min(self.ledger.advance(now))
    }

    /// The newest choice, once the store has been asked for it.
    pub(crate) fn newest_choice(&self) -> Option<Choice> {
        (self.publishing.consulted == Consulted::Store).then_some(self.publishing.known.choice)
    }

    pub(crate) fn restraint(&self, tip: &Watermarks) -> Restraint {
        let Keeper { known, consulted, .. } = &self.publishing;
        // It adds no certificate then, or the last one would never be final.
        let is_turning_public = *consulted == Consulted::Store && self.choice > known.choice;
        if known.is_private() && !is_turning_public {
            if known.choice > self.choice && self.choice.mode != Publish::Never {
                log_limited!(
                    warn,
                    "publishing no body, as this file is older than the venue's `--publish never`"
                );
            }
            Restraint::Private(BatchNumber(u64::MAX))
        } else if tip.published.batch < known.private_through {
            Restraint::Private(known.private_through)
        } else {
            match consulted {
                _ if known.is_private() => Restraint::Unread,
                Consulted::Store => Restraint::None,
                // The venue may have turned private while this node was down, but then the ledger would show certificates.
                Consulted::Disk if tip.certified.is_none() => Restraint::None,
                Consulted::Disk | Consulted::Nothing => Restraint::Unread,
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use keelhaul_clearing::Seq;
    use keelhaul_disk::SimulatedDisk;
    use keelhaul_ledger_format::BatchEnd;
    use keelhaul_store::{Condition, MemoryStore, Store};

    use super::*;

    const ALL: Restraint = Restraint::Private(BatchNumber(u64::MAX));

    /// What an archive that starts with this choice in its file comes to ask of the next entry.
    fn start(
        number: u64,
        publish: Publish,
        memory: &MemoryStore,
        disk: &dyn Disk,
        tip: Watermarks,
    ) -> Restraint {
        start_between(number, publish, memory, disk, (tip, tip))
    }

    fn start_between(
        number: u64,
        publish: Publish,
        memory: &MemoryStore,
        disk: &dyn Disk,
        (finalized, tip): (Watermarks, Watermarks),
    ) -> Restraint {
        let topology = Topology { publish, ..Topology::default() };
        let mut recorder = Recorder::new(&topology, number, None, &VenueStore::simulated(memory), disk);
        assert_ne!(recorder.restraint(&tip), Restraint::None);
        (0..200).for_each(|step| {
            _ = recorder.advance(Some((&finalized, &tip)), None, step * Duration::from_millis(20))
        });
        recorder.restraint(&tip)
    }

    fn certified_through(batch: u64) -> Watermarks {
        Watermarks::default().certifying(BatchEnd { batch: BatchNumber(batch), seq: Seq(batch) })
    }

    #[test]
    fn an_older_file_publishes_nothing_while_either_copy_of_the_record_survives() {
        let (tip, disk) = (certified_through(5), SimulatedDisk::new());
        assert_eq!(start(7, Publish::Never, &MemoryStore::default(), &disk, tip), ALL);
        let (empty_store, empty_disk) = (MemoryStore::default(), SimulatedDisk::new());
        assert_eq!(start(0, Publish::Always, &empty_store, &disk, tip), ALL);
        assert_eq!(start(6, Publish::Overflow, &empty_store, &empty_disk, tip), ALL);
        empty_store.put("plan/publish", "always".into()).unwrap();
        assert_eq!(start(0, Publish::Always, &empty_store, &SimulatedDisk::new(), tip), Restraint::Unread);
        assert_eq!(start(0, Publish::Always, &empty_store, &empty_disk, tip), ALL);
        assert_eq!(start(0, Publish::Always, &empty_store, &SimulatedDisk::new(), tip), ALL);
    }

    #[test]
    fn a_venue_that_turns_public_does_not_need_a_certificate_again_that_a_rewrite_has_dropped() {
        for last_final in [3, 5] {
            let (memory, disk) = (MemoryStore::default(), SimulatedDisk::new());
            start(1, Publish::Never, &memory, &disk, certified_through(3));
            let pending = (certified_through(3), certified_through(5));
            assert_eq!(start_between(2, Publish::Always, &memory, &disk, pending), Restraint::Unread);
            let start = |batch| start(2, Publish::Always, &memory, &disk, certified_through(batch));
            assert_eq!(start(last_final), Restraint::None);
            assert_eq!(start(1), Restraint::Private(BatchNumber(last_final)));
        }
    }

    #[test]
    fn what_an_outranked_file_has_certified_in_private_stays_private() {
        let (memory, disk) = (MemoryStore::default(), SimulatedDisk::new());
        start(2, Publish::Always, &memory, &disk, Watermarks::default());
        start(1, Publish::Never, &memory, &disk, certified_through(5));
        let on_a_new_ledger = start(2, Publish::Always, &memory, &disk, Watermarks::default());
        assert_eq!(on_a_new_ledger, Restraint::Private(BatchNumber(5)));
    }

    #[test]
    fn without_the_store_only_a_venue_that_has_never_certified_publishes() {
        let (memory, disk, public) = (MemoryStore::default(), SimulatedDisk::new(), Watermarks::default());
        assert_eq!(start(0, Publish::Always, &memory, &disk, public), Restraint::None);
        memory.set_condition(Condition::Away);
        assert_eq!(start(0, Publish::Always, &memory, &disk, public), Restraint::None);
        assert_eq!(start(0, Publish::Always, &memory, &disk, certified_through(5)), Restraint::Unread);
        assert_eq!(start(0, Publish::Always, &memory, &SimulatedDisk::new(), public), Restraint::Unread);
    }

    #[test]
    fn what_was_certified_in_private_is_certified_again_on_a_ledger_that_lacks_it() {
        for has_record in [true, false] {
            let (memory, tip) = (MemoryStore::default(), certified_through(5));
            let start = |number, publish, tip| start(number, publish, &memory, &SimulatedDisk::new(), tip);
            if has_record {
                start(1, Publish::Never, Watermarks::default());
            }
            assert_eq!(start(2, Publish::Always, tip), Restraint::None);
            // A file from before the change does not take it back.
            start(1, Publish::Never, tip);
            assert_eq!(start(2, Publish::Always, tip), Restraint::None);
            assert_eq!(start(2, Publish::Always, certified_through(4)), Restraint::Private(BatchNumber(5)));
        }
    }
}
