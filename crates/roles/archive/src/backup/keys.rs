//! A second copy of every change to the API keys.
//!
//! A recovery can bridge a hole in the backup with the tables or the base ledger, but neither knows of keys, and a key
//! that was revoked in the hole must not work again. So each key that was added or revoked also has a small object of
//! its own, `keys/ID.added` or `keys/ID.revoked`. A revocation is for ever, so no order among them matters.

use std::{io, time::Duration};

use keelhaul_disk::Worker;
use keelhaul_protocol::{Hash, Time, keys::KeyGrant};
use keelhaul_sequencing::Registry;
use keelhaul_store::{Object, SharedStore, Store, VenueStore};

use super::{SLOW_POLL_PERIOD, layout};

const FOLDER: &str = "keys";
const RETRY_PERIOD: Duration = Duration::from_secs(1);

/// A key's id, and its grant unless it is revoked.
type Change = (Hash, Option<KeyGrant>);

/// Every change to the keys that the store has, or else the key of its object, which is damaged.
pub fn stored_keys(store: &VenueStore) -> io::Result<Vec<Result<Change, String>>> {
    let objects = store.private();
    let read = |Object { key, .. }| {
        let bytes = layout::if_intact(objects.get(&key))?;
        Ok(bytes.and_then(|bytes| postcard::from_bytes(&bytes).ok()).ok_or(key))
    };
    objects.list(FOLDER)?.into_iter().map(read).collect()
}

fn store_missing(objects: &dyn Store, changes: Vec<Change>) -> io::Result<()> {
    let stored = objects.list(FOLDER)?;
    for change @ (id, grant) in &changes {
        let key = format!(
            "{FOLDER}/{}.{}",
            blake3::Hash::from(*id),
            if grant.is_some() { "added" } else { "revoked" }
        );
        if stored.binary_search_by(|object| object.key.cmp(&key)).is_err() {
            objects
                .put(&key, postcard::to_stdvec(change).expect("encoding into memory cannot fail").into())?;
        }
    }
    Ok(())
}

pub(super) struct KeyUploader {
    objects: SharedStore,
    worker: Worker<io::Result<u64>>,
    /// The version of the keys up to which the store has all changes.
    stored_version: u64,
    retry_at: Time,
}

impl KeyUploader {
    pub fn new(store: &VenueStore) -> Self {
        Self {
            objects: store.private(),
            worker: Worker::new("keys"),
            stored_version: 0,
            retry_at: Time::ZERO,
        }
    }

    /// Keeps the worker going, and says when to be called again.
    pub fn advance(&mut self, registry: &Registry, now: Time) -> io::Result<Time> {
        match self.worker.poll() {
            Some(Ok(version)) => self.stored_version = version,
            // The uploader of the pieces reports a store that fails.
            Some(Err(_)) => self.retry_at = now + RETRY_PERIOD,
            None => {}
        }
        let version = registry.keys_version();
        if version > self.stored_version && now >= self.retry_at && !self.worker.is_busy() {
            let (objects, changes) = (self.objects.clone(), registry.keys());
            self.worker.start_job(objects.is_simulated(), move || {
                store_missing(&*objects, changes).map(|()| version)
            })?;
        }
        Ok(if self.worker.is_busy() { now + SLOW_POLL_PERIOD } else { Time::MAX })
    }
}

#[test]
fn the_format_is_pinned() {
    keelhaul_golden::Schema::default().with::<Change>("a change to a key").assert_pinned("stored-keys");
}
