//! API keys, known only by their ids: those that the cluster began with, and the changes in the log.

use std::sync::Arc;

use keelhaul_protocol::{
    Hash, Timestamp,
    keys::{KeyGrant, Keyring, initial_venue_keys},
    log::LogIndex,
};
use tracing::info;

/// The start of a key's id, as `keelhaul keys` lists it.
fn short_id(key: &Hash) -> String {
    blake3::Hash::from_bytes(*key).to_hex()[..12].to_owned()
}

/// How far the changes to the keys have come, in entries of the log.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct KeyProgress {
    /// The gateway's keys include every change up to here.
    pub known_through: LogIndex,
    /// The backup in the store holds every change up to here.
    pub backed_up_through: LogIndex,
}

pub(crate) struct Keys {
    first: Keyring,
    pub initial_venue_keys: Vec<Hash>,
    pub progress: KeyProgress,
    /// The version and the keys, once a resolver has told of the changes.
    current: Option<(u64, Arc<Keyring>)>,
    pub is_asking: bool,
    /// The log has ended those that expire by this time.
    pub time: Timestamp,
}

impl Keys {
    pub fn new(first: Keyring) -> Self {
        Self {
            initial_venue_keys: initial_venue_keys(&first),
            progress: KeyProgress::default(),
            first,
            current: None,
            is_asking: false,
            time: Timestamp::default(),
        }
    }

    pub fn keyring(&self) -> Option<&Arc<Keyring>> {
        self.current.as_ref().map(|(_, ring)| ring)
    }

    pub fn version(&self) -> u64 {
        self.current.as_ref().map_or(0, |&(version, _)| version)
    }

    pub fn is_older_than(&self, version: u64) -> bool {
        self.current.is_none() || self.version() < version
    }

    /// Follows the log's time for keys, but back only once it knows which of them that must not revive.
    pub fn follow_time(&mut self, time: Timestamp, version: u64) {
        self.time = if self.is_older_than(version) { self.time.max(time) } else { time };
    }

    pub fn learn(&mut self, version: u64, changes: &[(Hash, Option<KeyGrant>)]) {
        if !self.is_older_than(version) {
            return;
        }
        let mut ring = self.first.clone();
        for &(hash, grant) in changes {
            match grant {
                Some(grant) => ring.insert(hash, grant),
                None => ring.remove(&hash),
            };
        }
        let before = self.keyring().map_or(&self.first, |keyring| keyring);
        for (key, grant) in ring.iter().filter(|(key, _)| !before.contains_key(*key)) {
            info!(key = %short_id(key), broker = grant.broker.0, read_only = grant.is_read_only, expires = grant.expires.map(tracing::field::display), version, "an API key was added");
        }
        let gone = before.iter().filter(|(key, _)| !ring.contains_key(*key));
        for (key, grant) in gone.filter(|(_, grant)| !grant.has_expired(self.time)) {
            info!(key = %short_id(key), broker = grant.broker.0, version, "an API key was revoked");
        }
        self.current = Some((version, Arc::new(ring)));
    }
}
