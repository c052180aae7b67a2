//! Puts on the notice board what the venue has ended for good, so that a store which loses its end does not undo that.
//!
//! It learns what is posted by reading the board, so a restart or a second archive costs at most a repeat.

use std::{collections::BTreeSet, time::Duration};

use keelhaul_ledger_format::Notice;
use keelhaul_protocol::{
    Message, Time,
    ledger::{LedgerMessage, Reply, Request},
    recoveries::Closure,
};
use keelhaul_sequencing::{AnnexKey, Registry};

/// So many fit in a note.
const CLOSURES_MAX: usize = 10;
const REVIEW_PERIOD: Duration = Duration::from_millis(25);

pub(crate) struct Postscripts<N> {
    key: AnnexKey,
    registry_of: fn(&N) -> &Registry,
    /// The version of the keys at the last review.
    keys_version: Option<u64>,
    /// The revocations that the board has yet to show, the latest last. A start finds them among all the registry's.
    owed_keys: Vec<Closure>,
    posted_keys: BTreeSet<Closure>,
    posted_others: BTreeSet<Closure>,
    review_at: Time,
    /// Any broker can have ids closed and finish files, so those get only one note a slot.
    others_due_at: Time,
    slot: Duration,
    /// The note that waits for the ledger to be free.
    pub next: Option<Request>,
}

impl<N> Postscripts<N> {
    pub fn new(key: AnnexKey, registry_of: fn(&N) -> &Registry, slot: Duration) -> Self {
        let (keys_version, owed_keys, posted_keys, posted_others, review_at, others_due_at, next) =
            Default::default();
        Self {
            key,
            registry_of,
            keys_version,
            owed_keys,
            posted_keys,
            posted_others,
            review_at,
            others_due_at,
            slot,
            next,
        }
    }

    pub fn receive(&mut self, message: &Message, now: Time) {
        let Message::Ledger(LedgerMessage::Response { response, .. }) = message else { return };
        let Reply::Notes(notes) = &response.reply else { return };
        for sealed in notes.iter().filter_map(Notice::postscript) {
            for closure in self.key.open_postscript(&sealed) {
                if matches!(closure, Closure::Key(_)) {
                    self.posted_keys.insert(closure);
                } else {
                    self.posted_others.insert(closure);
                }
            }
            (self.next, self.others_due_at) = (None, now + self.slot);
        }
        self.owed_keys.retain(|key| !self.posted_keys.contains(key));
    }

    pub fn review(&mut self, archive: &N, now: Time) {
        if now < self.review_at {
            return;
        }
        self.review_at = now + REVIEW_PERIOD;
        let registry = (self.registry_of)(archive);
        let revoked = registry.revocations_since(self.keys_version.replace(registry.keys_version()));
        self.owed_keys.extend(revoked.into_iter().filter(|key| !self.posted_keys.contains(key)));
        let (posted, others): (Vec<_>, Vec<_>) =
            registry.last_closures().into_iter().partition(|it| self.posted_others.contains(it));
        self.posted_others = BTreeSet::from_iter(posted);
        let fresh = Vec::from_iter(self.owed_keys.iter().rev().copied().chain(others).take(CLOSURES_MAX));
        let is_due =
            fresh.first().is_some_and(|first| matches!(first, Closure::Key(_)) || now >= self.others_due_at);
        self.next = is_due.then(|| Request::Post { body: note(&self.key, &fresh), stamp: 0 });
    }
}

fn note(key: &AnnexKey, closures: &[Closure]) -> bytes::Bytes {
    Notice::Postscript(key.seal_postscript(closures)).encode()
}

#[test]
fn the_longest_postscript_fits_in_a_note() {
    let ids = Closure::Ids(keelhaul_clearing::BrokerId(u16::MAX), u64::MAX, u64::MAX);
    for closure in [
        Closure::Key([255; 32]),
        ids,
        Closure::File(keelhaul_clearing::BrokerId(u16::MAX), [255; 16], u64::MAX),
    ] {
        let body = note(&AnnexKey([1; 32]), &[closure; CLOSURES_MAX]);
        assert!(body.len() <= keelhaul_protocol::ledger::NOTE_BYTES_MAX);
    }
}
