//! Puts on the notice board what the venue has ended for good, so that a store which loses its end does not undo that.
//!
//! It learns what is posted by reading the board, so a restart or a second archive costs at most a repeat.

use std::{collections::BTreeSet, time::Duration};

use keelhaul_ledger_format::Notice;
use keelhaul_protocol::{
    Io, Message, NodeId, Time,
    ledger::{LedgerMessage, Reply, Request},
    recoveries::Closure,
};
use keelhaul_sequencing::{AnnexKey, AnnexKeys, Registry};

use crate::expiries::Expiries;

/// So many fit in a note.
const CLOSURES_MAX: usize = 10;
const REVIEW_PERIOD: Duration = Duration::from_millis(25);
/// A ledger that takes no note for this long is away. That outlasts an election, and leaves a call time for its answer.
const LEDGER_PATIENCE: Duration = Duration::from_millis(1_500);

pub(crate) struct Postscripts<N> {
    keys: AnnexKeys,
    registry_of: fn(&N) -> &Registry,
    /// The version of the keys at the last review.
    keys_version: Option<u64>,
    /// The revocations that the board has yet to show, the latest last. A start finds them among all the registry's.
    owed_keys: Vec<Closure>,
    posted_keys: BTreeSet<Closure>,
    review_at: Time,
    /// The ids that a restart has left unposted get only one note a slot.
    others_due_at: Time,
    slot: Duration,
    pub expiries: Expiries,
    /// Since when a note has been due, with none appearing on the board.
    waiting_since: Option<Time>,
    /// The note that waits for the ledger to be free.
    pub next: Option<Request>,
}

impl<N> Postscripts<N> {
    pub fn new(keys: AnnexKeys, registry_of: fn(&N) -> &Registry, slot: Duration) -> Self {
        let (keys_version, owed_keys, posted_keys, review_at, others_due_at, next) = Default::default();
        Self {
            keys,
            registry_of,
            keys_version,
            owed_keys,
            posted_keys,
            review_at,
            others_due_at,
            slot,
            expiries: Expiries::new(slot),
            waiting_since: None,
            next,
        }
    }

    /// Forgets what the board has shown, since the ledger may have lost it.
    pub fn restarted(self) -> Self {
        Self::new(self.keys, self.registry_of, self.slot)
    }

    pub fn receive(&mut self, message: &Message, now: Time) {
        let Message::Ledger(LedgerMessage::Response { response, .. }) = message else { return };
        let Reply::Notes(notes) = &response.reply else { return };
        for sealed in notes.iter().filter_map(Notice::postscript) {
            let closures = self.keys.open_postscript(&sealed);
            self.expiries.on_posted(&closures, now);
            self.posted_keys.extend(closures.into_iter().filter(|it| matches!(it, Closure::Key(_))));
            (self.next, self.waiting_since) = (None, None);
            (self.review_at, self.others_due_at) = (now, now + self.slot);
        }
        self.owed_keys.retain(|key| !self.posted_keys.contains(key));
    }

    /// Keeps a message of the archive's that [must be held](Expiries::must_hold).
    pub fn hold(&mut self, to: NodeId, message: &Message, archive: &N) {
        self.expiries.hold(to, message, (self.registry_of)(archive));
    }

    /// Makes the next note, sends the answers that waited for the last, and says when to be called again.
    pub fn advance(&mut self, archive: &N, io: &mut dyn Io) -> Time {
        let now = io.now();
        if now >= self.review_at {
            self.review(archive, now);
            self.waiting_since = self.next.as_ref().map(|_| self.waiting_since.unwrap_or(now));
            self.expiries.release(self.waiting_since.is_some_and(|since| now >= since + LEDGER_PATIENCE), io);
        }
        if self.expiries.is_holding() { self.review_at } else { Time::MAX }
    }

    fn review(&mut self, archive: &N, now: Time) {
        self.review_at = now + REVIEW_PERIOD;
        let registry = (self.registry_of)(archive);
        let revoked = registry.revocations_since(self.keys_version.replace(registry.keys_version()));
        self.owed_keys.extend(revoked.into_iter().filter(|key| !self.posted_keys.contains(key)));
        let is_posted = |it: &Closure| matches!(*it, Closure::Ids(broker, first, last) if self.expiries.is_posted(broker, &(first..=last)));
        let others =
            registry.last_closures().into_iter().filter(|it| now >= self.others_due_at && !is_posted(it));
        let urgent = self.owed_keys.iter().rev().copied().chain(self.expiries.due(now));
        let fresh = Vec::from_iter(urgent.chain(others).take(CLOSURES_MAX));
        let key = self.keys.in_force(registry).ok().filter(|_| !fresh.is_empty());
        self.next = key.map(|key| Request::Post { body: note(&key, &fresh), stamp: 0 });
    }
}

fn note(key: &AnnexKey, closures: &[Closure]) -> bytes::Bytes {
    Notice::Postscript(key.seal_postscript(closures)).encode()
}

#[test]
fn the_longest_postscript_fits_in_a_note() {
    let ids = Closure::Ids(keelhaul_clearing::BrokerId(u16::MAX), u64::MAX, u64::MAX);
    for closure in [Closure::Key([255; 32]), ids] {
        let body = note(&AnnexKey([1; 32]), &[closure; CLOSURES_MAX]);
        assert!(body.len() <= keelhaul_protocol::ledger::NOTE_BYTES_MAX);
    }
}
