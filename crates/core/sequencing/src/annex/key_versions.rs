//! Which version of the key seals an annex.
//!
//! Every archive must make the same bytes, whenever it took its new file. So the version changes at an entry of the log. Sealed
//! bytes do not name theirs, and a reader tries each.

use std::{
    io,
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering},
    },
};

use keelhaul_protocol::recoveries::Closure;

use super::{Annex, AnnexKey};
use crate::Registry;

/// The versions that a node or a recovery has, from 0 on. More may come while it runs.
#[derive(Clone)]
pub struct AnnexKeys {
    of_version: Arc<dyn Fn(usize) -> Option<AnnexKey> + Send + Sync>,
    newest_opened: Arc<AtomicUsize>,
}

impl AnnexKeys {
    /// Takes the way to each version.
    pub fn new(of_version: impl Fn(usize) -> Option<AnnexKey> + Send + Sync + 'static) -> Self {
        Self { of_version: Arc::new(of_version), newest_opened: Arc::default() }
    }

    /// The one that the log has put in force. No other will do.
    pub fn in_force(&self, registry: &Registry) -> io::Result<AnnexKey> {
        let version = registry.annex_key;
        (self.of_version)(version).ok_or_else(|| {
            io::Error::other(format!(
                "the log needs version {version} of the store's key: copy out the newest file that `rotate` wrote for this node"
            ))
        })
    }

    /// The annex, if these bytes are one that was sealed with any version.
    pub fn open(&self, sealed: &[u8]) -> Option<Annex> {
        self.try_each(|key| key.open(sealed))
    }

    /// What a postscript says, which is nothing unless it was sealed with some version.
    pub fn open_postscript(&self, sealed: &[u8]) -> Vec<Closure> {
        self.try_each(|key| key.open_postscript(sealed)).unwrap_or_default()
    }

    /// The latest version that has opened anything, here or in a clone.
    pub fn newest_opened(&self) -> usize {
        self.newest_opened.load(Ordering::Relaxed)
    }

    fn try_each<T>(&self, open: impl Fn(AnnexKey) -> Option<T>) -> Option<T> {
        let mut keys = (0..).map_while(&*self.of_version).enumerate();
        let (version, contents) = keys.find_map(|(version, key)| Some((version, open(key)?)))?;
        self.newest_opened.fetch_max(version, Ordering::Relaxed);
        Some(contents)
    }
}

impl Registry {
    /// The version of the key that seals annexes now.
    pub fn annex_key(&self) -> usize {
        self.annex_key
    }

    /// It never goes back, whatever file a later leader has.
    pub fn raise_annex_key(&mut self, version: usize) {
        self.annex_key = self.annex_key.max(version);
    }
}
