//! Where batches end: at each seal of the log, and with the switch on, just before each of the venue's `set_date`s.
//!
//! So every business day closes on a state root. The registry cannot know whether a `set_date` will succeed, and does not ask.

use keelhaul_clearing::{Packed, Packer, Seq, Transaction};
use keelhaul_protocol::log::Reference;

use crate::{Annex, Registry, StreamKey};

/// The end of a batch.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Sealed {
    /// Its last transaction.
    pub last: Seq,
    /// Its annex, if it began with the switch on.
    pub annex: Option<Box<Annex>>,
}

impl Registry {
    /// Gives a request's transactions their numbers, and ends the batches that end among them.
    pub(crate) fn sequence(
        &mut self,
        reference: Option<&Reference>,
        key: Option<StreamKey>,
        transactions: &Packed<Transaction>,
        ended: &mut Vec<Sealed>,
    ) {
        if self.formats.is_old() || transactions.batch_beginnings() == 0 {
            self.sequence_in_batch(reference, key, transactions);
            return self.switch_on_activation(reference, transactions);
        }
        let (mut rest, mut done) = (transactions.iter().peekable(), 0);
        while let Some(first) = rest.next() {
            if first.begins_batch() && self.position.seq > self.sealed {
                ended.push(self.end_batch());
            }
            let mut part = Packer::default();
            part.push(&first);
            while let Some(next) = rest.next_if(|next| !next.begins_batch()) {
                part.push(&next);
            }
            let (part, reference) = (part.take(), reference.map(|it| it.clone().advanced(done)));
            self.sequence_in_batch(reference.as_ref(), key, &part);
            done += part.len() as u64;
        }
    }

    /// Gives the next numbers to transactions that are all in the open batch. A stream's `key` is made unless it is given.
    pub(crate) fn sequence_in_batch(
        &mut self,
        reference: Option<&Reference>,
        key: Option<StreamKey>,
        transactions: &Packed<Transaction>,
    ) {
        if let Some((stream, number)) = reference.and_then(Reference::stream) {
            self.use_stream(stream, key.unwrap_or_else(|| StreamKey::of(stream)), number, transactions);
        } else if let Some((id, draft)) = reference.and_then(Reference::id).zip(self.draft()) {
            draft.note_id(id, transactions.len());
        }
        self.position.seq.0 += transactions.len() as u64;
    }
}
