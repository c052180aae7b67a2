//! A snapshot gives back the state that went into it, and no bytes make its reader panic.

use std::{io::ErrorKind, sync::Arc};

use keelhaul_clearing::{Account, AccountId, Amount, AssetId, Packed, Seq, Write};
use keelhaul_protocol::settlement::{BatchNumber, Header};
use keelhaul_snapshot::{Chunk, Manifest, SnapshotSource, Writer, read_state, remove_after};
use keelhaul_state::Serial;
use keelhaul_store::{MemoryStore, SharedStore};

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
    let store = empty_store();
    for batch in [5, 999_999, 3_000_000] {
        write(&store, batch, &[Chunk::Catalog(Packed::default())]);
    }
    let found = |last| store.newest_through(BatchNumber(last)).unwrap().map(|manifest| manifest.batch().0);
    assert_eq!(
        [4, 5, 999_998, 2_999_999, 9_000_000].map(found),
        [None, Some(5), Some(5), Some(999_999), Some(3_000_000)]
    );
    remove_after(&*store, BatchNumber(5)).unwrap();
    assert_eq!((found(9_000_000), store.list("snapshots").unwrap().len()), (Some(5), 2));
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
