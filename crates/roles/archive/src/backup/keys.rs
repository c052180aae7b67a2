//! A second copy of every change to the API keys.
//!
//! A recovery can bridge a hole in the backup with the tables or the base ledger, but neither knows of keys, and a key
//! that was revoked in the hole must not work again. So each key that was added or revoked also has a small object of
//! its own, `keys/ID.added` or `keys/ID.revoked`. A revocation is for ever, so no order among them matters.

use std::{io, time::Duration};

use keelhaul_disk::pause;
use keelhaul_protocol::{Hash, keys::KeyGrant};
use keelhaul_store::{Object, SharedStore, Store, VenueStore, if_intact};

const FOLDER: &str = "keys";
const RETRY_PERIOD: Duration = Duration::from_secs(1);

/// A key's id, and its grant unless it is revoked.
type Change = (Hash, Option<KeyGrant>);

/// Every change to the keys that the store has, or else the key of its object, which is damaged.
pub fn stored_keys(store: &VenueStore) -> io::Result<Vec<Result<Change, String>>> {
    let objects = store.private();
    let read = |Object { key, .. }| {
        let bytes = if_intact(objects.get(&key))?;
        Ok(bytes.and_then(|bytes| postcard::from_bytes(&bytes).ok()).ok_or(key))
    };
    objects.list(FOLDER)?.into_iter().map(read).collect()
}

/// Goes on until the store has all these changes. The uploader of the pieces reports a store that fails.
pub(super) async fn store_keys(objects: SharedStore, changes: Vec<Change>) {
    while store_missing(&*objects, &changes).is_err() {
        pause(RETRY_PERIOD).await;
    }
}

fn store_missing(objects: &dyn Store, changes: &[Change]) -> io::Result<()> {
    let stored = objects.list(FOLDER)?;
    for change @ (id, grant) in changes {
        let event = if grant.is_some() { "added" } else { "revoked" };
        let key = format!("{FOLDER}/{}.{event}", blake3::Hash::from(*id));
        if stored.binary_search_by(|object| object.key.cmp(&key)).is_err() {
            objects.put(&key, postcard::to_stdvec(change).map_err(io::Error::other)?.into())?;
        }
    }
    Ok(())
}

#[test]
fn the_format_is_pinned() {
    keelhaul_golden::Schema::default().with::<Change>("a change to a key").assert_pinned("stored-keys");
}
