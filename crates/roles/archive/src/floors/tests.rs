//! What an archive remembers of the lives that it has promised an epoch.

use std::time::Duration;

use keelhaul_disk::{Disk, SimulatedDisk};
use keelhaul_protocol::{
    NodeId, Role, Time,
    epochs::{Answer, Claim, Claimants, Epoch},
};
use keelhaul_store::{Call, Fault, MemoryStore, Store, VenueStore};

use super::FloorKeeper;

const RESUMED: NodeId = NodeId { role: Role::Ledger, index: 0 };
const LEFT_OUT: NodeId = NodeId { role: Role::Ledger, index: 1 };

fn open(disk: &SimulatedDisk, store: &VenueStore) -> FloorKeeper {
    FloorKeeper::open(NodeId { role: Role::Archive, index: 0 }, disk.share(), store.clone())
}

/// Asks until the claim is promised.
fn promise(keeper: &mut FloorKeeper, replica: NodeId, epoch: u32) -> Answer {
    let claim = Claim { epoch: Epoch(epoch), life: (7, 8) };
    let mut answers = (0..100).map(|turn| {
        keeper.advance(Time::ZERO + Duration::from_millis(turn));
        keeper.answer(replica, Some(claim), None, Epoch(0), Default::default())
    });
    answers.find(|answer| answer.verdict == Some((claim, true))).unwrap()
}

#[test]
fn a_later_claimant_is_told_of_an_earlier_ones_life_after_the_disk_or_the_store_is_lost() {
    for loses_disk in [false, true] {
        let (disk, store) = (SimulatedDisk::new(), VenueStore::simulated(&Default::default()));
        promise(&mut open(&disk, &store), RESUMED, 1);
        let mut keeper = match loses_disk {
            true => open(&SimulatedDisk::new(), &store),
            false => open(&disk, &VenueStore::simulated(&Default::default())),
        };
        assert_eq!(promise(&mut keeper, LEFT_OUT, 2).claimants.life_of(RESUMED), Some((7, 8)));
    }
}

#[test]
fn a_life_that_only_another_archive_has_promised_is_kept_too() {
    let (disk, store) = (SimulatedDisk::new(), VenueStore::simulated(&Default::default()));
    let (mut keeper, mut claimants) = (open(&disk, &store), Claimants::default());
    claimants.note(RESUMED, (3, 4));
    keeper.note_claimants(&claimants);
    keeper.advance(Time::ZERO);
    assert_eq!(promise(&mut open(&disk, &store), LEFT_OUT, 2).claimants.life_of(RESUMED), Some((3, 4)));
}

#[test]
fn a_copy_on_a_bad_sector_only_knows_less_but_one_that_is_refused_is_waited_for() {
    let (disk, memory) = (SimulatedDisk::new(), MemoryStore::default());
    let store = VenueStore::simulated(&memory);
    promise(&mut open(&disk, &store), RESUMED, 1);
    let [object] = &memory.list("backup/0/epochs").unwrap()[..] else { panic!("one archive has one copy") };
    let has_read_store = || {
        let mut keeper = open(&disk, &store);
        (0..100).for_each(|turn| _ = keeper.advance(Duration::from_millis(10 * turn)));
        keeper.vouched().is_some()
    };
    memory.fail_when(|call, key| (call == Call::Read && key.contains("epochs")).then_some(Fault::Refused));
    assert!(!has_read_store());
    memory.fail_when(|_, _| None);
    memory.make_unreadable(&object.key);
    assert!(has_read_store());
    assert_eq!(promise(&mut open(&disk, &store), LEFT_OUT, 2).claimants.life_of(RESUMED), Some((7, 8)));
}
