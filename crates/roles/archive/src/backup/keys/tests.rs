//! The copies of a year's keys, at 200 a day.

use std::sync::{
    Arc,
    atomic::{AtomicUsize, Ordering::Relaxed},
};

use keelhaul_clearing::BrokerId;
use keelhaul_store::{MemoryStore, Owner};

use super::*;

const KEY_COUNT: u32 = 73_000;
const GRANT: Option<KeyGrant> = Some(KeyGrant::full(BrokerId(1)));

/// Counts the round trips for `keys/` that a bucket would take, which lists a thousand objects in each.
#[derive(Default)]
struct Counting(MemoryStore, AtomicUsize);

impl Counting {
    fn count(&self, key: &str, trips: usize) -> &MemoryStore {
        self.1.fetch_add(if key.starts_with(FOLDER) { trips } else { 0 }, Relaxed);
        &self.0
    }
}

impl Store for Counting {
    fn put(&self, key: &str, bytes: Bytes) -> io::Result<()> {
        self.count(key, 1).put(key, bytes)
    }

    fn create(&self, key: &str, bytes: Bytes) -> io::Result<bool> {
        self.count(key, 1).create(key, bytes)
    }

    fn get(&self, key: &str) -> io::Result<Bytes> {
        self.count(key, 1).get(key)
    }

    fn size(&self, key: &str) -> io::Result<u64> {
        self.count(key, 1).size(key)
    }

    fn list(&self, folder: &str) -> io::Result<Vec<Object>> {
        self.0.list(folder).inspect(|objects| _ = self.count(folder, 1 + objects.len() / 1_000))
    }

    fn delete(&self, key: &str) -> io::Result<()> {
        self.count(key, 1).delete(key)
    }

    fn is_simulated(&self) -> bool {
        true
    }
}

struct Rig {
    objects: Arc<Counting>,
    store: VenueStore,
    registry: Registry,
    copier: KeyCopier,
}

fn id(number: u32) -> Hash {
    blake3::hash(&number.to_le_bytes()).into()
}

impl Rig {
    /// Its store has no copy yet.
    fn with_keys(count: u32) -> Self {
        let objects = Arc::new(Counting::default());
        let store =
            VenueStore::new(objects.clone(), Owner { venue: "a".into(), generation: 0, key: [0; 32] });
        store.found().unwrap();
        let mut registry = Registry::default();
        registry.merge_keys((0..count).map(|number| (id(number), GRANT)).collect());
        Self { objects, copier: KeyCopier::new(&store), store, registry }
    }

    fn turn(&mut self) {
        self.copier.poll(Time::ZERO);
        self.copier.advance(&self.registry, Time::ZERO);
    }

    fn await_copies(&mut self) {
        self.turn();
        while self.copier.storing.is_busy() {
            self.turn();
        }
    }

    /// Says how many round trips passed until the revocation had its copy.
    fn revoke(&mut self, number: u32) -> usize {
        let before = self.objects.1.load(Relaxed);
        self.registry.merge_keys(vec![(id(number), None)]);
        while self.objects.0.get(&StoredKeys::revocation_of(id(number))).is_err() {
            self.turn();
        }
        self.objects.1.load(Relaxed) - before
    }
}

#[test]
fn a_revocation_waits_neither_for_a_listing_nor_for_older_copies() {
    let mut rig = Rig::with_keys(KEY_COUNT);
    rig.turn();
    rig.revoke(0);
    assert!(rig.objects.1.load(Relaxed) <= 1 + 2 * COPIES_PER_JOB);
    rig.await_copies();
    assert_eq!(rig.objects.0.list(FOLDER).unwrap().len(), KEY_COUNT as usize + 1);
    assert_eq!(rig.revoke(1), 1);

    // An archive that starts stores nothing again.
    let before = rig.objects.1.load(Relaxed);
    rig.copier = KeyCopier::new(&rig.store);
    rig.await_copies();
    assert!(rig.objects.1.load(Relaxed) - before < 100);
}

#[test]
fn a_recovery_reads_each_copy_once() {
    let (mut rig, mut stored) = (Rig::with_keys(500), StoredKeys::default());
    rig.await_copies();
    stored.refresh(&rig.store).unwrap();
    rig.revoke(0);
    let before = rig.objects.1.load(Relaxed);
    stored.refresh(&rig.store).unwrap();
    assert_eq!(rig.objects.1.load(Relaxed) - before, 2);
    assert_eq!((stored.changes().len(), stored.revocation_count), (501, 1));
}

#[test]
fn a_damaged_copy_does_not_count_once_its_key_is_revoked() {
    let (mut rig, mut stored) = (Rig::with_keys(1), StoredKeys::default());
    rig.await_copies();
    let added = key_of(&(id(0), GRANT));
    rig.store.put(&added, "rubbish".into()).unwrap();
    stored.refresh(&rig.store).unwrap();
    assert_eq!(stored.damaged, [added]);
    rig.revoke(0);
    stored.refresh(&rig.store).unwrap();
    assert!(stored.damaged.is_empty());
}

#[test]
fn the_format_is_pinned() {
    keelhaul_golden::Schema::default()
        .with::<(Change, u64)>("a change to a key")
        .assert_pinned("stored-keys");
}
