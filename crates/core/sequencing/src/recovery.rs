//! What only a recovery does to a registry: follow a log that has gaps, and begin another log.

use std::ops::RangeInclusive;

use keelhaul_clearing::{Seq, Transaction};
use keelhaul_protocol::{
    Hash, Timestamp,
    archive::Position,
    keys::KeyGrant,
    log::{Command, Reference, Request},
};

use crate::{Closures, Registry, StreamKey};

impl Registry {
    /// Takes in an entry that follows a gap, on the word of whoever executed it. `sequenced` says for each request
    /// whether it got sequence numbers, and `first` is the first of those.
    pub fn assume(&mut self, time: Timestamp, command: &Command, sequenced: &[bool], mut first: Seq) {
        let time_before = self.time;
        self.time = self.time.max(time);
        if let Command::Halt(batch) = *command {
            self.halted.get_or_insert(batch);
        }
        if *command == Command::SwitchFormats {
            self.formats = keelhaul_protocol::Formats::V0_5;
        }
        let Command::Bundle(bundle) = command else { return };
        let now = self.take_stamp(bundle.time, bundle.skew);
        // The tables have no stamps but the log's time, which stands still after a jump that was taken back.
        if bundle.time != time_before {
            self.age_keys(bundle.time);
        }
        for pair in bundle.requests.iter().zip(sequenced) {
            match pair {
                (Request::SetKey(change), _) => _ = self.set_key(change),
                (Request::FileRun(change), _) => self.file_runs.change(change),
                (Request::Submit { reference, transactions, .. }, true) => {
                    let count = transactions.len() as u32;
                    reference.iter().for_each(|reference| self.assume_used(reference, first, count));
                    self.file_runs.assume(reference.as_ref(), transactions, first);
                    self.switch_on_activation(reference.as_ref(), transactions);
                    first.0 += u64::from(count);
                }
                // Its sender may have been told that it has expired.
                (
                    &Request::Submit {
                        reference: Some(Reference::Id(broker, id) | Reference::Piece(broker, id, _)),
                        ..
                    },
                    false,
                ) => {
                    _ = self.ids.judge(broker, id, now);
                }
                _ => {}
            }
        }
    }

    /// There was room for it when it was sequenced, and this registry knows no more than that one did.
    fn assume_used(&mut self, reference: &Reference, first: Seq, count: u32) {
        match *reference {
            Reference::Stream(ref stream, number) => {
                let key = StreamKey::of(stream);
                if self.is_stream_in_doubt(stream) && number > self.streams.next(key).unwrap_or(1) {
                    self.file_runs.assume_skipped(stream);
                }
                self.streams.advance(key, number, count.into(), first);
            }
            Reference::Id(broker, id) | Reference::Piece(broker, id, _) => self.ids.assume(broker, id, first),
        }
    }

    /// Adds the keys that it does not know, and revokes those that have no grant. These grants replace its own, since after
    /// a gap it may have taken a late copy of a request for the one that added the key.
    pub fn merge_keys(&mut self, changes: Vec<(Hash, Option<KeyGrant>)>) {
        for (id, grant) in changes {
            if self.keys.get(&id).is_none_or(|known| known.is_some() && *known != grant) {
                self.change_key(id, grant);
            }
        }
    }

    /// Revokes keys that do not exist in place of revocations that are lost, so that nothing shows the loss any more.
    pub fn make_up_revocations(&mut self, count: u64) {
        for number in self.revocation_count..count {
            self.change_key(blake3::derive_key("keelhaul lost revocation", &number.to_le_bytes()), None);
        }
    }

    /// Notes that requests were recovered without their ids, which were made at these times, in the order of their use.
    /// An id of such a time is never again taken for new, nor said to have expired.
    pub fn lose_ids(&mut self, times: impl IntoIterator<Item = RangeInclusive<Timestamp>>) {
        self.ids.gaps.add(times);
    }

    /// Notes that the lost ids may have been made at these times too. Such an id is in doubt only for a gap's transactions,
    /// and in a lookup.
    pub fn doubt_ids(&mut self, spans: impl IntoIterator<Item = RangeInclusive<Timestamp>>) {
        self.ids.gaps.add_spans(spans);
    }

    /// Notes that it may have missed entries that called ids expired, up to this time. Neither the tables nor the base
    /// ledger have those.
    pub fn lose_refusals(&mut self, until: Timestamp) {
        self.ids.gaps.add_end(until);
    }

    /// Notes that the last of the lost ids may instead have been made at this time.
    pub fn doubt_last_id(&mut self, made_at: Timestamp) {
        self.ids.gaps.add_last_id(made_at);
    }

    /// Notes that entries which it has missed may have called these ids expired.
    pub fn lose_closed(&mut self, closures: &Closures) {
        self.ids.gaps.closed.include(closures);
    }

    /// Becomes a registry from after a gap. That one may have forgotten streams, and the store lacks their uses in the
    /// gap. So it must still be able to tell a resend by its transactions.
    pub fn adopt(&mut self, later: Self) {
        let earlier = std::mem::replace(self, later);
        self.streams.orphans.recognize(earlier.streams.orphans);
    }

    /// Notes that the latest transactions were recovered without their streams. No stream that may have had them takes
    /// them again.
    pub fn lose_streams(&mut self, transactions: impl Iterator<Item = Transaction>) {
        transactions.for_each(|transaction| self.streams.orphans.add(&transaction));
    }

    /// Notes that streams with these short hashes were opened by such transactions.
    pub fn lose_openings(&mut self, streams: Vec<i64>) {
        streams.into_iter().for_each(|hash| self.streams.orphans.opened.insert(hash.cast_unsigned(), ()));
    }

    /// Makes it the registry at the start of a new log, just after a seal.
    pub fn restart_at(&mut self, position: Position) {
        (self.position, self.sealed, self.channels) = (position, position.seq, Default::default());
        self.file_runs.end_recovery();
    }
}
