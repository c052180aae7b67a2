//! Puts on the notice board what an idle venue has ended for good, so that a store which loses its end does not undo that.
//!
//! It learns what is posted by reading the board, so a restart or a second archive costs at most a repeat.

use std::{collections::BTreeSet, time::Duration};

use keelhaul_ledger_format::Notice;
use keelhaul_protocol::{
    Message, Time,
    ledger::{LedgerMessage, Reply, Request},
    recoveries::Closure,
};
use keelhaul_sequencing::AnnexKey;

/// So many fit in a note.
const CLOSURES_MAX: usize = 10;
const REVIEW_PERIOD: Duration = Duration::from_millis(25);

pub(crate) struct Postscripts<N> {
    key: AnnexKey,
    closures_of: fn(&N) -> Vec<Closure>,
    posted: BTreeSet<Closure>,
    review_at: Time,
    /// Any broker can have ids closed, so those get only one note a slot.
    ids_due_at: Time,
    slot: Duration,
    /// The note that waits for the ledger to be free.
    pub next: Option<Request>,
}

impl<N> Postscripts<N> {
    pub fn new(key: AnnexKey, closures_of: fn(&N) -> Vec<Closure>, slot: Duration) -> Self {
        let (posted, review_at, ids_due_at, next) = Default::default();
        Self { key, closures_of, posted, review_at, ids_due_at, slot, next }
    }

    pub fn receive(&mut self, message: &Message, now: Time) {
        let Message::Ledger(LedgerMessage::Response { response, .. }) = message else { return };
        let Reply::Notes(notes) = &response.reply else { return };
        for sealed in notes.iter().filter_map(Notice::postscript) {
            self.posted.extend(self.key.open_postscript(&sealed));
            (self.next, self.ids_due_at) = (None, now + self.slot);
        }
    }

    pub fn review(&mut self, archive: &N, now: Time) {
        if now < self.review_at {
            return;
        }
        self.review_at = now + REVIEW_PERIOD;
        let (posted, mut fresh): (Vec<_>, Vec<_>) =
            (self.closures_of)(archive).into_iter().partition(|closure| self.posted.contains(closure));
        self.posted = BTreeSet::from_iter(posted);
        fresh.truncate(CLOSURES_MAX);
        let is_due =
            fresh.first().is_some_and(|first| matches!(first, Closure::Key(_)) || now >= self.ids_due_at);
        self.next = is_due.then(|| Request::Post { body: note(&self.key, &fresh), stamp: 0 });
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
