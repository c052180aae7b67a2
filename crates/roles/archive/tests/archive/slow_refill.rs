//! A refill during which the venue goes on, stores more snapshots, and prunes its log up to them.

use std::{
    io,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Duration,
};

use bytes::Bytes;
use keelhaul_archive::Settings;
use keelhaul_store::{MemoryStore, Object, Owner, Store, VenueStore};

use crate::rig::{Rig, archive};

/// A simulated download takes no time. So this store hides the later half of its backup until a download has begun with the
/// first piece, and hides it again once that has ended with a snapshot.
struct Growing {
    whole: MemoryStore,
    first_piece: String,
    has_grown: AtomicBool,
}

impl Store for Growing {
    fn get(&self, key: &str) -> io::Result<Bytes> {
        if key == self.first_piece || key.contains("/registry/") {
            self.has_grown.store(key == self.first_piece, Relaxed);
        }
        self.whole.get(key)
    }

    fn list(&self, folder: &str) -> io::Result<Vec<Object>> {
        let mut objects = self.whole.list(folder)?;
        if folder.starts_with("backup") && !self.has_grown.load(Relaxed) {
            objects.truncate(objects.len() / 2);
        }
        Ok(objects)
    }

    fn put(&self, key: &str, bytes: Bytes) -> io::Result<()> {
        self.whole.put(key, bytes)
    }

    fn create(&self, key: &str, bytes: Bytes) -> io::Result<bool> {
        self.whole.create(key, bytes)
    }

    fn size(&self, key: &str) -> io::Result<u64> {
        self.whole.size(key)
    }

    fn delete(&self, key: &str) -> io::Result<()> {
        self.whole.delete(key)
    }

    fn is_simulated(&self) -> bool {
        true
    }
}

#[test]
fn a_refill_catches_up_with_the_snapshots_that_were_stored_while_it_ran() {
    let mut rig = Rig::new(2, 3_000, Settings::small());
    rig.play_out();
    rig.world.run_for(Duration::from_secs(2));
    let newest = rig.store.list("backup/0/snapshots").unwrap().pop().unwrap().key;
    rig.stage.pruned.set(newest.rsplit('/').next().unwrap().parse().unwrap());
    rig.stage.dropped.set(3_000);

    let first_piece = rig.store.list("backup/0/pieces").unwrap().remove(0).key;
    let store = Growing { whole: rig.store.clone(), first_piece, has_grown: false.into() };
    let owner = Owner { venue: "simulated".to_owned(), generation: 0, key: [0; 32] };
    rig.destination = VenueStore::new(Arc::new(store), owner);
    rig.disks[0].wipe();
    rig.start(archive(0));
    assert!(rig.world.run_until(Duration::from_secs(30), |world| {
        world.report(archive(0)).unwrap().metric("refills_total") == 1
    }));
}
