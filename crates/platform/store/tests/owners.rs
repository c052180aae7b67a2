//! A store serves one generation of one venue, and its private objects prove their names.

use std::{io::ErrorKind, sync::Arc};

use keelhaul_store::{MemoryStore, Owner, Standing, Store, VenueStore};

fn view(memory: &MemoryStore, venue: &str, key: u8) -> VenueStore {
    VenueStore::new(Arc::new(memory.clone()), Owner { venue: venue.into(), generation: 0, key: [key; 32] })
}

fn assert_shut_out(store: &VenueStore, memory: &MemoryStore) {
    let before = memory.list("").unwrap();
    let answers = [
        store.put("a/1", "late".into()),
        store.backup().create("a/2", "late".into()).map(drop),
        store.delete("a/0"),
        store.get("a/missing").map(drop),
        store.private().get("a/0").map(drop),
        store.list("a").map(drop),
    ];
    assert_eq!(answers.map(|answer| answer.unwrap_err().kind()), [ErrorKind::PermissionDenied; 6]);
    assert_eq!(memory.list("").unwrap(), before);
}

#[test]
fn an_empty_or_a_foreign_store_is_neither_written_nor_believed() {
    let memory = MemoryStore::default();
    let (ours, theirs) = (view(&memory, "ours", 1), view(&memory, "theirs", 2));
    assert_eq!(ours.standing().unwrap(), Standing::Empty);
    assert_shut_out(&ours, &memory);

    theirs.found().unwrap();
    theirs.private().put("a/0", "kept".into()).unwrap();
    assert_eq!(ours.standing().unwrap(), Standing::Foreign("theirs".into()));
    assert!(ours.found().is_err() && ours.of_generation(1).take_over().is_err());
    assert_shut_out(&ours, &memory);
    // The venue's name is no secret, and is not enough.
    assert_shut_out(&view(&memory, "theirs", 1), &memory);
}

#[test]
fn a_store_that_holds_anything_is_not_founded() {
    let memory = MemoryStore::default();
    memory.put("transactions/1.parquet", "rows".into()).unwrap();
    assert!(view(&memory, "ours", 1).found().is_err());
}

#[test]
fn a_generation_that_is_superseded_is_shut_out() {
    let memory = MemoryStore::default();
    let old = VenueStore::simulated(&memory);
    old.private().put("a/0", "shared".into()).unwrap();
    old.backup().put("a/0", "its own".into()).unwrap();
    let new = old.of_generation(1);
    assert_eq!(new.standing().unwrap(), Standing::Outdated(0));
    new.take_over().unwrap();
    assert_shut_out(&old, &memory);
    assert_eq!(old.standing().unwrap(), Standing::Superseded(1));
    assert_eq!(new.private().get("a/0").unwrap(), "shared");
    assert_eq!(new.backup().list("").unwrap(), []);
}

#[test]
fn the_loss_of_any_one_object_does_not_disown_the_store() {
    for lost in 0..2 {
        let memory = MemoryStore::default();
        let store = VenueStore::simulated(&memory);
        memory.delete(&memory.list("").unwrap()[lost].key).unwrap();
        assert_eq!(store.standing().unwrap(), Standing::Ours);
    }
}

#[test]
fn a_private_object_proves_its_name_and_its_venue() {
    let (memory, elsewhere) = (MemoryStore::default(), MemoryStore::default());
    let store = VenueStore::simulated(&memory).private();
    store.put("a/0", "first".into()).unwrap();
    let other = view(&elsewhere, "theirs", 2);
    other.found().unwrap();
    other.private().put("a/1", "second".into()).unwrap();

    store.put("a/1", "second".into()).unwrap();
    let mut flipped = memory.get("a/1").unwrap().to_vec();
    flipped[0] ^= 1;
    for false_one in [memory.get("a/0").unwrap(), elsewhere.get("a/1").unwrap(), flipped.into(), "".into()] {
        memory.put("a/1", false_one).unwrap();
        assert_eq!(store.get("a/1").unwrap_err().kind(), ErrorKind::InvalidData);
    }
}

#[test]
fn a_generation_of_the_same_number_and_another_name_cannot_use_the_store() {
    let first = VenueStore::simulated(&MemoryStore::default());
    let own = first.of_generation(1).named([1; 16]);
    own.take_over().unwrap();
    for rival in [[2; 16], [0; 16]].map(|name| first.of_generation(1).named(name)) {
        assert_eq!(rival.standing().unwrap(), Standing::Rival);
        assert!(
            rival.put("object", "bytes".into()).is_err()
                && rival.take_over().is_err()
                && rival.found().is_err()
        );
    }
    assert_eq!((own.standing().unwrap(), first.names().unwrap()), (Standing::Ours, [(1, [1; 16])].into()));
}

#[test]
fn an_object_that_was_proven_before_its_key_was_replaced_is_not_written() {
    let ring = |in_use| keelhaul_store::KeyRing { keys: vec![[1; 32], [2; 32]], in_use, oldest_valid: 0 };
    let (memory, keys) = (MemoryStore::default(), keelhaul_store::StoreKeys::new(ring(0)));
    let store = view(&memory, "ours", 1).with_keys(keys.clone());
    store.found().unwrap();
    let early = store.with_proof("a/0", b"late");
    keys.replace(ring(1));
    assert!(store.put("a/0", early).is_err() && store.list("a").unwrap().is_empty());
    store.private().put("a/0", "again".into()).unwrap();
}
