//! Archives that meet the wrong store: one that is empty, another venue's, ahead of the log, or of another history.

use std::{sync::Arc, time::Duration};

use keelhaul_archive::Settings;
use keelhaul_clearing::{AccountId, Seq};
use keelhaul_protocol::{archive::Lookup, history::StatementQuery};
use keelhaul_sim_world::World;
use keelhaul_store::{Condition, MemoryStore, Owner, Store, VenueStore};

use crate::rig::{ARCHIVES, Rig, archive};

/// Long enough for the tables to be written, and for the check of the backup to come round.
const A_WHILE: Duration = Duration::from_secs(30);

fn owner(venue: &str) -> Owner {
    Owner { venue: venue.to_owned(), generation: 0, key: [0; 32] }
}

/// A log of `length` entries, whose archives use the store that a venue of seed 1 filled with 600.
fn on_a_used_store(seed: u64, length: u64) -> Rig {
    let mut before = Rig::new(1, 600, Settings::small());
    before.play_out();
    before.world.run_for(A_WHILE);
    let mut rig = Rig::new(seed, length, Settings::small());
    (rig.store, rig.destination) = (before.store, before.destination);
    ARCHIVES.into_iter().for_each(|index| rig.start(archive(index)));
    rig
}

#[test]
fn an_archive_writes_nothing_to_an_empty_or_foreign_store_and_is_not_healthy() {
    for is_foreign in [false, true] {
        let (mut rig, wrong) = (Rig::new(1, 600, Settings::small()), MemoryStore::default());
        if is_foreign {
            VenueStore::new(Arc::new(wrong.clone()), owner("another")).found().unwrap();
        }
        let before = wrong.list("").unwrap();
        rig.destination = VenueStore::new(Arc::new(wrong.clone()), owner("simulated"));
        rig.start(archive(0));
        rig.play(600);
        rig.world.run_for(A_WHILE);
        assert_eq!(wrong.list("").unwrap(), before);
        assert!(!rig.world.report(archive(0)).unwrap().is_ready());
        let end = rig.position().seq.0;
        assert_eq!(ARCHIVES.map(|index| rig.metric(index, "backup_seq")), [0, end, end]);
    }
}

#[test]
fn archives_that_are_behind_the_store_and_the_log_with_them_are_not_healthy() {
    let mut rig = on_a_used_store(1, 600);
    rig.play(300);
    rig.world.run_for(A_WHILE);
    assert!(ARCHIVES.into_iter().all(|index| !rig.world.report(archive(index)).unwrap().is_ready()));
    rig.play_out();
    rig.examine(0).unwrap();
}

#[test]
fn archives_stop_at_a_store_of_another_history_and_neither_write_to_it_nor_answer_from_it() {
    for length in [100, 1200] {
        let mut rig = on_a_used_store(2, length);
        let before = rig.store.list("").unwrap();
        for _ in 0..length / 50 {
            rig.play(50);
            let (from, to) = (Seq(1), rig.position().seq);
            let query = StatementQuery {
                account: AccountId(1),
                from,
                to,
                limit: 100,
                is_from_end: false,
                reader: keelhaul_clearing::BrokerId::VENUE,
            };
            assert!(rig.look_up(0, Lookup::Statement(query)).is_none());
        }
        rig.world.run_for(A_WHILE);
        assert_eq!(rig.store.list("").unwrap(), before);
        let failures = rig.world.take_failures();
        assert_eq!(failures.len(), ARCHIVES.len(), "with {length} entries");
        assert!(failures.iter().all(|(_, failure)| failure.to_string().contains("of another history")));
    }
}

#[test]
fn archives_that_are_ahead_of_a_backup_of_another_history_neither_count_on_it_nor_add_to_it() {
    let mut rig = on_a_used_store(2, 1200);
    // Only the backup is left to show the difference.
    for folder in ["index", "transactions", "legs", "backup/0/snapshots"] {
        rig.store.list(folder).unwrap().iter().for_each(|object| rig.store.delete(&object.key).unwrap());
    }
    let before = rig.store.list("backup").unwrap();
    rig.store.set_condition(Condition::Away);
    rig.play_out();
    rig.store.set_condition(Condition::Healthy);
    let trusts_it =
        |world: &mut World| world.report(archive(0)).is_some_and(|it| it.metric("backup_seq") > 0);
    assert!(!rig.world.run_until(A_WHILE, trusts_it));
    assert_eq!(rig.store.list("backup").unwrap(), before);
    assert_eq!(rig.world.take_failures().len(), ARCHIVES.len());
}
