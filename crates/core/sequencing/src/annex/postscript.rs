//! A *postscript* tells the base ledger of closures that no transaction follows, and that no annex may carry for days.
//!
//! A closure is true for ever. So postscripts need no order, and one that is repeated or read again does no harm.

use bytes::Bytes;
use keelhaul_protocol::recoveries::Closure;

use super::{AnnexKey, Change};
use crate::Registry;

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
    /// The closures since the last batch, with revocations first. There are none once the next batch has begun.
    pub fn last_closures(&self) -> Vec<Closure> {
        if self.position.seq > self.sealed {
            return Vec::new();
        }
        let keys = self.draft.annex.changes.iter().filter_map(|(_, change)| match *change {
            Change::Key(id, None) => Some(Closure::Key(id)),
            _ => None,
        });
        let ids = self.draft.annex.expired.iter();
        keys.chain(ids.map(|(broker, times)| Closure::Ids(broker, *times.start(), *times.end()))).collect()
    }

    /// Takes a closure in after a recovery, and says whether it is a revocation that was lost.
    pub fn restore_closure(&mut self, closure: Closure) -> bool {
        match closure {
            Closure::Ids(broker, first, last) => self.ids.closed.add(broker, first..=last, self.formats),
            Closure::Key(id) if self.keys.get(id) == Some(None) => {}
            Closure::Key(id) => {
                self.revoke_family(id);
                return true;
            }
        }
        false
    }
}
