//! A *postscript* tells the base ledger of closures at once, which no annex may carry there for days.
//!
//! A closure is true for ever. So postscripts need no order, and one that is repeated or read again does no harm.

use std::ops::RangeInclusive;

use bytes::Bytes;
use keelhaul_clearing::BrokerId;
use keelhaul_protocol::{
    file_runs::{RunChange, stream_name},
    log::StreamId,
    recoveries::Closure,
};

use super::{AnnexKey, Change};
use crate::{Registry, StreamKey};

impl AnnexKey {
    /// The bytes of a postscript.
    pub fn seal_postscript(&self, closures: &[Closure]) -> Bytes {
        self.for_postscripts().encrypt(&closures)
    }

    /// What a postscript says, which is nothing unless it was sealed with this key.
    pub fn open_postscript(&self, sealed: &[u8]) -> Vec<Closure> {
        self.for_postscripts().decrypt(sealed).unwrap_or_default()
    }

    fn for_postscripts(&self) -> Self {
        Self(blake3::derive_key("keelhaul postscripts", &self.0))
    }
}

impl Registry {
    /// The revocations since a version of the keys, or all if that is unknown or too long ago.
    pub fn revocations_since(&self, version: Option<u64>) -> Vec<Closure> {
        let changes = version.and_then(|it| self.key_changes_since(it)).unwrap_or_else(|| self.keys());
        changes.into_iter().filter(|(_, grant)| grant.is_none()).map(|(id, _)| Closure::Key(id)).collect()
    }

    /// A closed time of a broker's, with all those around it that are known to be closed too.
    pub fn closed_around(&self, broker: BrokerId, time: u64) -> RangeInclusive<u64> {
        self.ids.closed.around(broker, time).unwrap_or(time..=time)
    }

    /// The ids that have expired since the last batch, and the files that have finished. There are none once the next batch has begun.
    pub fn last_closures(&self) -> Vec<Closure> {
        if self.position.seq > self.sealed {
            return Vec::new();
        }
        let ids = self.draft.annex.expired.iter();
        let files = self.draft.annex.changes.iter().filter_map(|(_, change)| match change {
            Change::Run(RunChange::End(stream, Some(contents)))
                if stream.name == stream_name(stream.broker, contents) =>
            {
                Some(Closure::File(stream.broker, *contents, self.next_if_used(stream)?))
            }
            _ => None,
        });
        ids.map(|(broker, times)| Closure::Ids(broker, *times.start(), *times.end())).chain(files).collect()
    }

    /// A run that ends with no line applied may begin again, so its end is not for ever.
    fn next_if_used(&self, stream: &StreamId) -> Option<u64> {
        self.streams.kept.get(StreamKey::of(stream)).map(|kept| kept.next).filter(|&next| next > 1)
    }

    /// Takes a closure in after a recovery, and says whether it is a revocation that was lost.
    pub fn restore_closure(&mut self, closure: Closure) -> bool {
        match closure {
            Closure::Ids(broker, first, last) => self.ids.closed.add(broker, first..=last, self.formats),
            Closure::File(broker, contents, next) => {
                let stream = StreamId { broker, name: stream_name(broker, &contents) };
                let is_whole = self.next_if_used(&stream) == Some(next);
                let mut runs = self.file_runs.lists.get(&broker).into_iter().flat_map(|runs| runs.iter());
                if is_whole && runs.any(|it| !it.is_finished && it.run.stream == stream) {
                    self.change_run(&RunChange::End(stream, Some(contents)));
                }
            }
            Closure::Key(id) if self.keys.get(id) == Some(None) => {}
            Closure::Key(id) => {
                self.revoke_family(id);
                return true;
            }
        }
        false
    }
}
