//! API keys, known only by their ids: those that the cluster began with, and the changes in the log.

use std::sync::Arc;

use keelhaul_protocol::{
    Hash, Timestamp,
    keys::{KeyGrant, Keyring, initial_venue_keys},
    log::LogIndex,
    results::Read,
};
use tracing::info;

/// About as many as can be in force, so that reading them all costs no more than the changes did.
const CHANGES_BETWEEN_REREADS: u64 = 1 << 16;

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
    /// The version of the keys that every gateway knows which is up.
    pub shared_version: u64,
    /// The version that this gateway knows.
    pub version: u64,
    /// The latest that it has heard to exist.
    pub heard_version: u64,
    /// Whether there could be a later one without its hearing so.
    pub is_cut_off: bool,
}

pub(crate) struct Keys {
    first: Keyring,
    pub initial_venue_keys: Vec<Hash>,
    pub progress: KeyProgress,
    /// The version and the keys, once a resolver has told of the changes.
    current: Option<(u64, Arc<Keyring>)>,
    /// At this version it reads all keys again, which drops those that expired long ago.
    reread_at: u64,
    /// The version that the other gateways were last told of.
    pub announced: u64,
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
            reread_at: 0,
            announced: 0,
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

    /// The read that brings it up to date.
    pub fn next_read(&self) -> Read {
        if self.version() < self.reread_at { Read::KeyChanges(self.version()) } else { Read::Keys }
    }

    /// Takes in all changes to the first keys.
    pub fn learn_all(&mut self, version: u64, changes: &[(Hash, Option<KeyGrant>)]) {
        if !self.is_older_than(version) {
            return;
        }
        let mut ring = self.first.clone();
        for &(id, grant) in changes {
            match grant {
                Some(grant) => ring.insert(id, grant),
                None => ring.remove(&id),
            };
        }
        let before = self.keyring().map_or(&self.first, |keyring| keyring);
        ring.iter()
            .filter(|(id, _)| !before.contains_key(id))
            .for_each(|(id, grant)| log_added(id, grant, version));
        before
            .iter()
            .filter(|(id, _)| !ring.contains_key(id))
            .for_each(|(id, grant)| self.log_gone(id, grant, version));
        self.current = Some((version, Arc::new(ring)));
        self.reread_at = version + CHANGES_BETWEEN_REREADS;
    }

    /// Takes in those since a version that it has had.
    pub fn learn_changes(&mut self, version: u64, changes: &[(Hash, Option<KeyGrant>)]) {
        let Some(mut ring) =
            self.keyring().filter(|_| self.is_older_than(version)).map(|it| Keyring::clone(it))
        else {
            return;
        };
        for &(id, grant) in changes {
            if let Some(grant) = grant {
                if ring.insert(id, grant).is_none() {
                    log_added(&id, &grant, version);
                }
                continue;
            }
            // A revocation ends the whole family, of which the registry does not list a first key.
            for (id, grant) in Vec::from_iter(ring.family_of(&id).map(|(&id, &grant)| (id, grant))) {
                ring.remove(&id);
                self.log_gone(&id, &grant, version);
            }
        }
        self.current = Some((version, Arc::new(ring)));
    }

    fn log_gone(&self, key: &Hash, grant: &KeyGrant, version: u64) {
        if !grant.has_expired(self.time) {
            info!(key = %short_id(key), broker = grant.broker.0, version, "an API key was revoked");
        }
    }
}

fn log_added(key: &Hash, grant: &KeyGrant, version: u64) {
    info!(key = %short_id(key), broker = grant.broker.0, read_only = !grant.may_write(), may_audit = grant.may_audit(), expires = grant.expires.map(tracing::field::display), version, "an API key was added");
}
