//! A second copy of every change to the API keys.
//!
//! A recovery can bridge a hole in the backup with the tables or the base ledger, but neither has the keys, and a key
//! that was revoked in the hole must not work again. So each key that was added or revoked also has a small object of
//! its own, `keys/ID.added` or `keys/ID.revoked`. A revocation is for ever, so no order among them matters.
//!
//! Each copy says how many revocations there had been, as each record of the history and each file of transactions
//! does. So whatever survives from after a revocation shows if that is lost.

use std::{io, time::Duration};

use keelhaul_disk::{Task, pause};
use keelhaul_protocol::{Hash, Time, keys::KeyGrant};
use keelhaul_sequencing::Registry;
use keelhaul_store::{Object, SharedStore, Store, VenueStore, if_intact};

use crate::scrub::PAUSE;

const FOLDER: &str = "keys";
const RETRY_PERIOD: Duration = Duration::from_secs(1);
/// The rest between the checks of two copies, since a store may charge for each.
const REST: Duration = Duration::from_millis(20);

/// A key's id, and its grant unless it is revoked.
type Change = (Hash, Option<KeyGrant>);

/// What the store has of the changes to the keys.
#[derive(Default)]
pub struct StoredKeys {
    /// Those that are intact.
    pub changes: Vec<Change>,
    /// The keys of the other objects.
    pub damaged: Vec<String>,
    /// The most revocations that any of them says there had been.
    pub revocation_count: u64,
}

impl StoredKeys {
    /// Reads them all.
    pub fn read(store: &VenueStore) -> io::Result<Self> {
        let (objects, mut stored) = (store.private(), Self::default());
        for Object { key, .. } in objects.list(FOLDER)? {
            match if_intact(objects.get(&key))?.and_then(|bytes| postcard::from_bytes(&bytes).ok()) {
                Some((change, revocation_count)) => {
                    stored.changes.push(change);
                    stored.revocation_count = stored.revocation_count.max(revocation_count);
                }
                None => stored.damaged.push(key),
            }
        }
        Ok(stored)
    }

    /// The key of the object that says that an API key is revoked.
    pub fn revocation_of(id: Hash) -> String {
        key_of(&(id, None))
    }
}

/// Stores each change at once, and then reads all of them back, over and over.
pub(super) struct KeyCopier {
    objects: SharedStore,
    storing: Task<()>,
    /// The version of the keys that is stored, or on its way.
    version: u64,
    checking: Task<u64>,
    check_at: Time,
}

impl KeyCopier {
    pub fn new(store: &VenueStore) -> Self {
        Self {
            objects: store.private(),
            storing: Task::new("keys", store.is_simulated()),
            version: 0,
            checking: Task::new("keys-checker", store.is_simulated()),
            check_at: Time::ZERO,
        }
    }

    /// Takes in the jobs' results, and says how many copies a check has found missing or damaged.
    pub fn poll(&mut self, now: Time) -> u64 {
        self.storing.poll(now);
        self.checking.poll(now).inspect(|_| self.check_at = now + PAUSE).unwrap_or(0)
    }

    /// Starts the next job, and says when to be called again.
    pub fn advance(&mut self, registry: &Registry, now: Time) -> Time {
        let (objects, revocation_count) = (self.objects.clone(), registry.revocation_count());
        if !self.storing.is_busy() && registry.keys_version() > self.version {
            self.version = registry.keys_version();
            self.storing.start(store(objects, registry.keys(), revocation_count));
        } else if !self.storing.is_busy()
            && !self.checking.is_busy()
            && now >= self.check_at
            && self.version > 0
        {
            self.checking.start(check(objects, registry.keys(), revocation_count));
        }
        self.storing.due(now).min(self.checking.due(now))
    }
}

fn key_of((id, grant): &Change) -> String {
    format!("{FOLDER}/{}.{}", blake3::Hash::from(*id), if grant.is_some() { "added" } else { "revoked" })
}

fn put(objects: &dyn Store, change: &Change, revocation_count: u64) -> io::Result<()> {
    let bytes = postcard::to_stdvec(&(change, revocation_count)).map_err(io::Error::other)?;
    objects.put(&key_of(change), bytes.into())
}

/// Goes on until the store has all these changes. The uploader of the pieces reports a store that fails.
async fn store(objects: SharedStore, changes: Vec<Change>, revocation_count: u64) {
    while store_missing(&*objects, &changes, revocation_count).is_err() {
        pause(RETRY_PERIOD).await;
    }
}

fn store_missing(objects: &dyn Store, changes: &[Change], revocation_count: u64) -> io::Result<()> {
    let stored = objects.list(FOLDER)?;
    let is_missing = |key: String| stored.binary_search_by(|object| object.key.cmp(&key)).is_err();
    let missing: Vec<_> = changes.iter().filter(|change| is_missing(key_of(change))).collect();
    // No copy counts one that is yet to be written, or a rehearsal would take that for lost.
    let mut unwritten = missing.iter().filter(|(_, grant)| grant.is_none()).count() as u64;
    for change in missing {
        unwritten -= u64::from(change.1.is_none());
        put(objects, change, revocation_count - unwritten)?;
    }
    Ok(())
}

/// Stores again the copies that are missing or damaged, and says how many those were. If the store fails, the next check
/// comes back to them.
async fn check(objects: SharedStore, changes: Vec<Change>, revocation_count: u64) -> u64 {
    let mut damage_count = 0;
    for change in &changes {
        let key = key_of(change);
        if let Ok(None) = if_intact(objects.get(&key)) {
            let is_mended = put(&*objects, change, revocation_count).is_ok();
            tracing::warn!(key, is_mended, "the copy of a change to a key was missing or damaged");
            damage_count += 1;
        }
        pause(REST).await;
    }
    damage_count
}

#[test]
fn the_format_is_pinned() {
    keelhaul_golden::Schema::default()
        .with::<(Change, u64)>("a change to a key")
        .assert_pinned("stored-keys");
}
