//! A snapshot gives back the state that went into it, and no bytes make its reader panic.

use std::{io::ErrorKind, sync::Arc};

use keelhaul_clearing::{Account, AccountId, Amount, AssetId, Packed, Seq, Shard, Write};
use keelhaul_protocol::settlement::{BatchNumber, Header};
use keelhaul_snapshot::{Chunk, Manifest, SnapshotSource, Writer, read_state, retain};
use keelhaul_state::{Serial, State};
use keelhaul_store::{Call, Fault, MemoryStore, SharedStore, VenueStore};
use proptest::prelude::*;

fn write(store: &SharedStore, batch: u64, chunks: &[Chunk]) -> Manifest {
    let header = Header {
        number: BatchNumber(batch),
        first: Seq(1),
        last: Seq(2),
        parent: [1; 32],
        previous_root: [2; 32],
        root: [3; 32],
        transactions_hash: [4; 32],
        results_hash: [5; 32],
    };
    let mut writer = Writer::new(Manifest::new(header));
    chunks.iter().for_each(|chunk| writer.push(&**store, chunk).unwrap());
    writer.finish(&**store).unwrap()
}

fn empty_store() -> SharedStore {
    Arc::new(MemoryStore::default())
}

fn random_state(seed: u64) -> Serial {
    let mut serial = Serial::new();
    serial.execute_all(&keelhaul_workload::conflict::random(seed, 2000));
    serial
}

#[test]
fn the_state_comes_back() {
    for seed in 0..10 {
        let (store, mut serial) = (empty_store(), random_state(seed));
        let manifest = write(&store, 1, &[Chunk::Catalog(serial.state().writes().collect())]);
        assert_eq!(Serial::resume(read_state(&store, &manifest).unwrap()).root(), serial.root());
    }
}

#[test]
fn the_newest_snapshot_through_a_batch_is_found_across_folders() {
    let venue = VenueStore::simulated(&MemoryStore::default());
    let store: SharedStore = Arc::new(venue.clone());
    for batch in [5, 999_999, 3_000_000] {
        write(&store, batch, &[Chunk::Catalog(Packed::default())]);
    }
    let found = |last| store.newest_through(BatchNumber(last)).unwrap().map(|manifest| manifest.batch().0);
    assert_eq!(
        [4, 5, 999_998, 2_999_999, 9_000_000].map(found),
        [None, Some(5), Some(5), Some(999_999), Some(3_000_000)]
    );
    retain(&venue, |header| header.number <= BatchNumber(5)).unwrap();
    assert_eq!((found(9_000_000), store.list("snapshots").unwrap().len()), (Some(5), 2));
}

/// A venue's store with the snapshot of batch 5, and what lies beneath it.
fn store_with_a_snapshot() -> (MemoryStore, VenueStore, SharedStore) {
    let memory = MemoryStore::default();
    let venue = VenueStore::simulated(&memory);
    let store: SharedStore = Arc::new(venue.clone());
    write(&store, 5, &[Chunk::Catalog(Packed::default())]);
    (memory, venue, store)
}

#[test]
fn an_unwanted_snapshot_that_cannot_be_removed_is_an_error_and_what_cannot_be_read_is_not() {
    for (refused, folder, is_error, left) in [
        (Call::Change, "snapshots/manifests", true, 2),
        (Call::Read, "snapshots/manifests", false, 2),
        (Call::Read, "snapshots/parts", false, 1),
    ] {
        let (memory, venue, store) = store_with_a_snapshot();
        memory.fail_when(move |call, key| {
            (call == refused && key.starts_with(folder)).then_some(Fault::Refused)
        });
        assert_eq!(retain(&venue, |_| false).is_err(), is_error, "{refused:?} in {folder}");
        assert_eq!(store.list("snapshots").unwrap().len(), left);
    }
}

#[test]
fn a_damaged_manifest_is_set_aside_without_the_parts_which_the_backup_may_name() {
    let (_, venue, store) = store_with_a_snapshot();
    store.put(&store.list("snapshots/manifests").unwrap()[0].key, "rubbish".into()).unwrap();
    retain(&venue, |_| true).unwrap();
    assert_eq!(["snapshots/manifests", "snapshots/parts"].map(|it| store.list(it).unwrap().len()), [0, 1]);
}

#[test]
fn writes_that_would_panic_or_take_for_ever_are_refused() {
    let (first, asset, amount) = (AccountId(9), AssetId(1), Amount(u64::MAX));
    let forgeries = [
        Write::Balance { account: first, asset, amount },
        Write::Credit { first: AccountId::FEES, count: 1, asset, amount },
        Write::Accounts { first, count: u32::MAX - 9, record: Account::default() },
    ];
    for forgery in forgeries {
        let store = empty_store();
        let manifest = write(&store, 1, &[Chunk::Catalog([forgery].into_iter().collect())]);
        assert_eq!(read_state(&store, &manifest).unwrap_err().kind(), ErrorKind::InvalidData);
    }
}

#[test]
fn a_changed_bit_gives_an_error_or_another_root_or_the_same_state() {
    let mut serial = random_state(1);
    let (root, writes) = (serial.root(), serial.state().writes().collect::<Packed<Write>>());
    let bits = writes.bytes().len() * 8;
    for bit in (0..bits).step_by((bits / 2000) | 1) {
        let (store, mut bytes) = (empty_store(), writes.bytes().to_vec());
        bytes[bit / 8] ^= 1 << (bit % 8);
        let manifest =
            write(&store, 1, &[Chunk::Catalog(Packed::from_parts(writes.len() as u32, bytes.into()))]);
        if let Ok(state) = read_state(&store, &manifest) {
            let mut forged = Serial::resume(state);
            assert!(
                forged.root() != root || forged.state().writes().eq(writes.iter()),
                "the root misses bit {bit}"
            );
        }
    }
}

fn read_back(writes: &[Write]) -> std::io::Result<State> {
    let store = empty_store();
    // Where the chunks end makes no difference.
    let chunks: Vec<_> = writes.chunks(50).map(|writes| Chunk::Catalog(writes.iter().collect())).collect();
    read_state(&store, &write(&store, 1, &chunks))
}

/// A fifth balance goes into a table in which that amount marks a vacant place, so the root did not show it.
#[test]
fn a_balance_that_looks_like_a_vacant_place_is_refused() {
    let balance = |asset, amount| Write::Balance { account: AccountId::FEES, asset: AssetId(asset), amount };
    let mut state = State::genesis(Shard::WHOLE);
    (1..=12).for_each(|asset| state.apply(&balance(asset, Amount(5))));
    let writes: Vec<_> = state.writes().collect();
    read_back(&writes).unwrap();
    for asset in 1..=40 {
        let forged = [&writes[..], &[balance(asset, Amount(u64::MAX)), balance(asset, Amount(5))]].concat();
        assert!(read_back(&forged[..forged.len() - 1]).is_err() && read_back(&forged).is_err());
    }
}

#[test]
fn parts_that_are_repeated_or_out_of_order_are_refused() {
    let (store, serial) = (empty_store(), random_state(3));
    let (catalog, all) = (serial.state().catalog_writes().count(), Vec::from_iter(serial.state().writes()));
    let part = |writes: &[Write]| write(&store, 1, &[Chunk::Catalog(writes.iter().collect())]).state[0];
    let (first, second, mut manifest) = (part(&all[..catalog]), part(&all[catalog..]), write(&store, 1, &[]));
    for (parts, is_taken) in
        [(vec![first, second], true), (vec![second, first], false), (vec![first, second, second], false)]
    {
        manifest.state = parts;
        assert_eq!(read_state(&store, &manifest).is_ok(), is_taken);
    }
}

/// Changes a snapshot's writes as a forger would, by the first number, at the places that the others choose.
fn forge(writes: &mut Vec<Write>, (kind, one, other): (u8, usize, usize)) {
    let (one, other) = (one % writes.len(), other % writes.len());
    let amount = Amount([0, 1, Amount::MAX.0, Amount::MAX.0 + 1, u64::MAX][other % 5]);
    match (kind, writes[one].clone()) {
        (0, _) => writes.swap(one, other),
        (1, write) => writes.insert(other, write),
        (2, _) => drop(writes.remove(one)),
        (3, Write::Balance { account, asset, .. }) => {
            writes.insert(one, Write::Balance { account, asset, amount })
        }
        (_, Write::Balance { account, .. }) => {
            writes.insert(one + 1, Write::Balance { account, asset: AssetId(other as u32 % 16), amount });
        }
        (_, Write::Authority { account, broker, record: Some(mut record) }) => {
            record.last_used.1 = amount;
            writes[one] = Write::Authority { account, broker, record: Some(record) };
        }
        (_, Write::Asset { asset, mut record }) => {
            record.listing.symbol.0 = format!("{}{}", record.listing.symbol.0, "X".repeat(256)).into();
            writes[one] = Write::Asset { asset, record };
        }
        _ => {}
    }
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(400))]
    #[test]
    fn the_same_root_means_the_same_snapshot_and_the_same_future(
        seed in 0..20u64,
        changes in prop::collection::vec((0..6u8, any::<usize>(), any::<usize>()), 0..3),
    ) {
        let transactions = keelhaul_workload::conflict::random(seed, 600);
        let (past, future) = transactions.split_at(transactions.len() - 200);
        let mut honest = Serial::new();
        honest.execute_all(past);
        let mut writes: Vec<_> = honest.state().writes().collect();
        changes.iter().for_each(|&change| forge(&mut writes, change));
        let is_true = honest.state().writes().eq(writes.iter().cloned());
        let mut taken = read_back(&writes).map(Serial::resume).ok();
        let believed = taken.as_mut().and_then(|it| (it.root() == honest.root()).then_some(it));
        prop_assert_eq!(believed.is_some(), is_true);
        if let Some(believed) = believed {
            prop_assert_eq!(believed.execute_all(future), honest.execute_all(future));
            prop_assert_eq!(believed.root(), honest.root());
        }
    }
}

#[test]
fn rows_come_back_and_one_that_is_changed_is_refused_or_changes_the_root() {
    let mut serial = Serial::new();
    serial.execute_all(&keelhaul_workload::conflict::level_2(1, 2000));
    let writes = Vec::from_iter(serial.state().writes());
    let root_of = |writes: &[Write]| read_back(writes).ok().map(|state| Serial::resume(state).root());
    assert_eq!(root_of(&writes), Some(serial.root()));

    let changes: [fn(&mut keelhaul_clearing::Row); 5] = [
        |row| row.key.owner ^= 1 << 20,
        |row| row.key.major ^= 1 << 63,
        |row| row.key.minor ^= 1 << 31,
        |row| row.value = row.value[1..].into(),
        |row| row.value = [&row.value[..], &[0; 256]].concat()[..].into(),
    ];
    let mut forgery_count = 0;
    for (place, change) in (0..writes.len()).flat_map(|place| changes.map(|change| (place, change))) {
        let mut forged = writes.clone();
        let Write::Row(row) = &mut forged[place] else { continue };
        change(row);
        assert_ne!(root_of(&forged), Some(serial.root()));
        forgery_count += 1;
    }
    assert!(forgery_count > 100);
}

#[test]
fn a_closed_day_and_tracked_bonds_come_back_with_the_same_future() {
    use keelhaul_clearing::View;
    let (mut serial, mut transactions) =
        (Serial::new(), keelhaul_workload::conflict::level_4(1, 6_000).into_iter());
    while !serial.state().is_day_closed() {
        serial.execute(&transactions.next().unwrap());
    }
    let mut copy = Serial::resume(read_back(&Vec::from_iter(serial.state().writes())).unwrap());
    assert_eq!(copy.root(), serial.root());
    assert_eq!(copy.execute_all(transactions.as_slice()), serial.execute_all(transactions.as_slice()));
    assert_eq!(copy.root(), serial.root());
}
