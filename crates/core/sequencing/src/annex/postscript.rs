//! A *postscript* tells the base ledger of closures at once, which no annex may carry there for days.
//!
//! A closure is true for ever. So postscripts need no order, and one that is repeated or read again does no harm.

use std::ops::RangeInclusive;

use bytes::Bytes;
use keelhaul_clearing::BrokerId;
use keelhaul_protocol::recoveries::Closure;

use super::AnnexKey;
use crate::Registry;

impl AnnexKey {
    /// The bytes of a postscript.
    pub fn seal_postscript(&self, closures: &[Closure]) -> Bytes {
        self.for_postscripts().encrypt(&closures)
    }

    /// What a postscript says, if it was sealed with this key.
    pub fn open_postscript(&self, sealed: &[u8]) -> Option<Vec<Closure>> {
        self.for_postscripts().decrypt(sealed)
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

    /// The ids that have expired since the last batch. There are none once the next batch has begun.
    pub fn last_closures(&self) -> Vec<Closure> {
        if self.position.seq > self.sealed {
            return Vec::new();
        }
        let ids = self.draft.annex.expired.iter();
        ids.map(|(broker, times)| Closure::Ids(broker, *times.start(), *times.end())).collect()
    }

    /// Takes a closure in after a recovery, and says whether it is a revocation that was lost.
    pub fn restore_closure(&mut self, closure: Closure) -> bool {
        match closure {
            Closure::Ids(broker, first, last) => self.ids.closed.add(broker, first..=last, self.formats),
            Closure::File(..) => {}
            Closure::Key(id) if self.keys.get(id) == Some(None) => {}
            Closure::Key(id) => {
                self.revoke_family(id);
                return true;
            }
        }
        false
    }
}
