//! An archive's side of [epochs and floors](keelhaul_protocol::epochs), for the sequencers' log and the base ledger's.

mod copies;
mod finality;
#[cfg(test)]
mod tests;

use std::collections::BTreeMap;

use keelhaul_disk::Disk;
use keelhaul_protocol::{
    NodeId, Role, Time,
    archive::Position,
    epochs::{Answer, Claim, Claimants, Epoch, Floors, Lead},
    ledger::{EntryRef, FinalEnd, Head, Height},
};
use keelhaul_store::VenueStore;

use self::copies::{Copies, Kept};
pub use self::{
    copies::{known_finality, save_succession},
    finality::Finality,
};

pub(crate) struct FloorKeeper {
    kept: Kept,
    /// That as of the last change that is worth saving. The base ledger's empty slots are not.
    to_save: Kept,
    copies: Copies,
    /// The last claim of each replica that was promised.
    promised: BTreeMap<NodeId, Claim>,
    /// The term of the last leader of the ledgers that has said that it holds the floor.
    believed_term: u64,
    /// The last leadership that has found the record of what is final in its own chain, or 0.
    believed: u64,
    /// The newest head's tip, last final entry and number of notes.
    chain_end: (EntryRef, EntryRef, u64),
}

impl FloorKeeper {
    pub fn open(id: NodeId, disk: Box<dyn Disk>, store: VenueStore) -> Self {
        let copies = Copies::open(id, disk, store);
        let kept = copies.merged();
        let (promised, chain_end) = Default::default();
        let believed_term = kept.ledgers.newest.term;
        Self { to_save: kept.clone(), kept, copies, promised, believed_term, believed: 0, chain_end }
    }

    /// The latest epoch of the sequencers, and of the ledgers.
    pub fn epochs(&self) -> [Epoch; 2] {
        [self.kept.sequencers.epoch, self.kept.ledgers.epoch]
    }

    /// Whether blocks from this epoch of the sequencers may be stored.
    pub fn admits_blocks(&mut self, epoch: Epoch) -> bool {
        self.kept.sequencers.epoch.admits(epoch)
    }

    /// Whether a head of the base ledger may be believed. If so, it raises the floor.
    pub fn admits_head(&mut self, head: &Head) -> bool {
        if head.leadership != self.believed {
            return false;
        }
        let vouched = self.kept.binding_finality().vouched;
        let floors = &mut self.kept.ledgers;
        if head.term != self.believed_term || !floors.epoch.admits(Epoch::of(head.term)) {
            return false;
        }
        // A record that is yet to be read would be hidden by a later one.
        if self.copies.has_read_store()
            && head.term == floors.newest.term
            && head.index >= floors.newest.index
        {
            floors.newest.index = head.index;
            self.kept.finality = Finality::of(head, vouched);
            let chain_end = (head.tip(), head.finalized, head.notes);
            if std::mem::replace(&mut self.chain_end, chain_end) != chain_end {
                self.to_save = self.kept.clone();
            }
        }
        true
    }

    /// Believes a leader of the ledgers from now on, if what it holds is still the record.
    pub fn hear_holds(&mut self, final_end: FinalEnd, leadership: u64) {
        if final_end == self.kept.binding_finality().end() {
            self.believed = leadership;
        }
    }

    /// Notes how far the base ledger is vouched for, so that a recovery need decode only what follows.
    pub fn note_vouched(&mut self, height: Height) {
        // A later height may be of a ledger that has lost its end.
        let height = height.min(self.kept.finality.height);
        if height > self.kept.finality.vouched {
            self.kept.finality.vouched = height;
            self.to_save = self.kept.clone();
        }
    }

    /// How far any archive has saved that it is vouched for, once the store has been read. It is 0 without a record.
    pub fn vouched(&self) -> Option<Height> {
        self.copies.has_read_store().then_some(self.kept.finality.vouched)
    }

    /// Learns of claims that other archives have promised.
    pub fn note_claimants(&mut self, claimants: &Claimants) {
        self.kept.claimants.merge(claimants);
    }

    /// Answers a replica, given the last entry of the sequencers' log that this archive holds.
    pub fn answer(
        &mut self,
        replica: NodeId,
        claim: Option<Claim>,
        lead: Option<Lead>,
        void_below: Epoch,
        held: Position,
    ) -> Answer {
        let has_read_store = self.copies.has_read_store();
        let claim = claim.filter(|_| has_read_store);
        if let Some(claim) = claim.filter(|claim| claim.epoch > self.kept.of(replica.role).epoch) {
            tracing::warn!(%replica, epoch = claim.epoch.0, "promising a new epoch");
            self.kept.of(replica.role).epoch = claim.epoch;
            self.kept.claimants.note(replica, claim.life);
            self.promised.insert(replica, claim);
        }
        let floors = self.kept.of(replica.role);
        floors.void_below = floors.void_below.max(void_below);
        if let Some(Lead { holds, committed }) = lead
            && floors.epoch.admits(Epoch::of(committed.term))
            && replica.role == Role::Ledger
            && (holds >= floors.newest || committed.term == self.believed_term)
        {
            self.believed_term = committed.term;
            // A floor that is yet to be read would be hidden by one of a later term.
            if has_read_store && committed.term > floors.newest.term {
                floors.newest = committed;
            }
        }
        let floors = *floors;
        let verdict = claim.and_then(|claim| {
            let is_promised = self.promised.get(&replica) == Some(&claim);
            let mut saved = self.copies.merged();
            let is_saved = saved.of(replica.role).epoch >= claim.epoch
                && saved.claimants.life_of(replica) >= Some(claim.life);
            (is_saved || !is_promised).then_some((claim, is_promised))
        });
        let (claimants, final_end) =
            (self.kept.claimants.of(replica.role), self.kept.binding_finality().end());
        Answer { floors, claimants, held, has_read_store, verdict, final_end, believed: self.believed }
    }

    /// Reads and writes what is due, and says when to look again.
    pub fn advance(&mut self, now: Time) -> Time {
        let gist = |kept: &Kept| {
            [kept.sequencers, kept.ledgers].map(|it: Floors| (it.epoch, it.void_below, it.newest.term))
        };
        if gist(&self.kept) != gist(&self.to_save) || self.kept.claimants != self.to_save.claimants {
            self.to_save = self.kept.clone();
        }
        let due = self.copies.advance(&self.to_save, now);
        let saved = self.copies.merged();
        if saved.finality > self.kept.finality {
            // The store knows more than the leader was held to.
            self.believed = 0;
        }
        for kept in [&mut self.kept, &mut self.to_save] {
            kept.merge(&saved);
        }
        self.believed_term = self.believed_term.max(self.kept.ledgers.newest.term);
        due
    }
}
