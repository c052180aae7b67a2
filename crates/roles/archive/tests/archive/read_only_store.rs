//! One archive may only read the store, as with the wrong credentials.

use std::{io, sync::Arc, time::Duration};

use bytes::Bytes;
use keelhaul_archive::Settings;
use keelhaul_store::{MemoryStore, Object, Owner, Store, VenueStore};

use crate::rig::{Rig, archive};

struct ReadOnly(MemoryStore);

impl Store for ReadOnly {
    fn put(&self, _: &str, _: Bytes) -> io::Result<()> {
        Err(io::ErrorKind::ReadOnlyFilesystem.into())
    }

    fn create(&self, _: &str, _: Bytes) -> io::Result<bool> {
        Err(io::ErrorKind::ReadOnlyFilesystem.into())
    }

    fn delete(&self, _: &str) -> io::Result<()> {
        Err(io::ErrorKind::ReadOnlyFilesystem.into())
    }

    fn get(&self, key: &str) -> io::Result<Bytes> {
        self.0.get(key)
    }

    fn size(&self, key: &str) -> io::Result<u64> {
        self.0.size(key)
    }

    fn list(&self, folder: &str) -> io::Result<Vec<Object>> {
        self.0.list(folder)
    }

    fn is_simulated(&self) -> bool {
        true
    }
}

#[test]
#[should_panic(expected = "it is healthy, and cannot write")]
fn known_issue_an_archive_that_cannot_write_to_the_store_is_unhealthy_while_another_uploads() {
    let mut rig = Rig::new(8, 600, Settings::small());
    let owner = Owner { venue: "simulated".to_owned(), generation: 0, key: [0; 32] };
    rig.destination = VenueStore::new(Arc::new(ReadOnly(rig.store.clone())), owner);
    rig.start(archive(0));
    for _ in 0..300 {
        rig.play(2);
        rig.world.run_for(Duration::from_millis(500));
    }
    let is_healthy = |index| rig.world.report(archive(index)).unwrap().is_ready();
    assert!(rig.metric(0, "backup_failures_total") > 0 && is_healthy(1));
    assert!(!is_healthy(0), "it is healthy, and cannot write");
}
