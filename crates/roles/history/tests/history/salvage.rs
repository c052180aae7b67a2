//! What a recovery makes of tables that have lost several files in a row.

use keelhaul_clearing::Seq;
use keelhaul_history::Tables;
use keelhaul_store::{Store, VenueStore};
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;

use crate::{
    book,
    rig::{Rig, SLOT},
};

/// The first transaction of each object in a folder, by its name.
fn firsts(rig: &Rig, folder: &str) -> Vec<Seq> {
    let first = |key: &str| Seq(key.rsplit('/').next().unwrap()[..16].parse().unwrap());
    rig.store.list(folder).unwrap().iter().map(|object| first(&object.key)).collect()
}

/// The last file of the index's first run is lost, and the first of its second. The runs begin as is returned.
fn venue_with_a_hole_across_two_runs() -> (Rig, Seq, Vec<Seq>) {
    let mut rig = Rig::new(book(1, 1_900, &mut ChaCha8Rng::seed_from_u64(1)), 1);
    for _ in 0..17 {
        rig.execute(100);
        rig.run_for(2 * SLOT);
    }
    let (runs, files) = (firsts(&rig, "index/manifests"), firsts(&rig, "transactions"));
    let place = files.binary_search(&runs[1]).unwrap();
    assert!(place > 1 && runs.len() > 2, "{runs:?} {files:?}");
    for object in &rig.store.list("transactions").unwrap()[place - 1..=place] {
        rig.store.delete(&object.key).unwrap();
    }
    (rig, files[place - 1], runs)
}

/// Does what a recovery does that mends nothing up to `after`. It returns after which transaction that needs the history.
fn unindex(rig: &Rig, after: Seq) -> Seq {
    let store = VenueStore::simulated(&rig.store);
    let mut tables = Tables::open(&store).unwrap();
    tables.check(after).unwrap();
    let needed_after = tables.whole_through(after);
    tables.unindex_holes(needed_after, tables.last(), &store).unwrap();
    needed_after
}

#[test]
fn a_hole_takes_every_run_that_it_reaches_out_of_the_index() {
    let (rig, hole, runs) = venue_with_a_hole_across_two_runs();
    assert_eq!(unindex(&rig, Seq(0)), Seq(hole.0 - 1));
    assert_eq!(firsts(&rig, "index/manifests"), runs[2..]);
}

#[test]
fn a_hole_that_begins_too_early_to_be_mended_is_mended_from_where_it_can_be() {
    let (rig, hole, mut runs) = venue_with_a_hole_across_two_runs();
    let second = runs.remove(1);
    for after in [hole, Seq(second.0 - 1)] {
        assert_eq!(unindex(&rig, after), after);
        // The first run could not be made again, and most of it still serves.
        assert_eq!(firsts(&rig, "index/manifests"), runs);
    }
}

/// In a long history only the files from the backup's start on are checked, but an archive's folder may reach further back.
#[test]
fn a_run_stays_if_it_also_has_an_older_hole_that_is_not_mended() {
    let spoilers: [fn(&Rig, &str); 3] = [
        |rig, key| rig.store.delete(key).unwrap(),
        |rig, key| rig.store.put(key, "damaged".into()).unwrap(),
        |_, _| {},
    ];
    for (spoil, has_older_hole) in spoilers.into_iter().zip([true, true, false]) {
        let (rig, hole, runs) = venue_with_a_hole_across_two_runs();
        spoil(&rig, &rig.store.list("transactions").unwrap()[0].key);
        let (store, backup_start, folder_start) = (VenueStore::simulated(&rig.store), hole, Seq(hole.0 - 1));
        let mut tables = Tables::open(&store).unwrap();
        tables.check(backup_start).unwrap();
        assert_eq!(tables.whole_through(folder_start), folder_start);
        tables.unindex_holes(folder_start, backup_start, &store).unwrap();
        assert_eq!(firsts(&rig, "index/manifests").contains(&runs[0]), has_older_hole);
    }
}

#[test]
fn a_hole_is_found_behind_a_file_that_cannot_be_read() {
    for lost_witness in ["index", "legs"] {
        let (rig, hole, _) = venue_with_a_hole_across_two_runs();
        let before = firsts(&rig, "transactions").partition_point(|&first| first < hole) - 1;
        rig.store.make_unreadable(&rig.store.list("transactions").unwrap()[before].key);
        rig.store.list(lost_witness).unwrap().iter().for_each(|it| rig.store.delete(&it.key).unwrap());
        let mut tables = Tables::open(&VenueStore::simulated(&rig.store).skipping()).unwrap();
        assert_eq!(tables.check(Seq(0)).unwrap().first(), Some(&hole), "without {lost_witness}");
    }
}

#[test]
fn an_annex_that_the_index_has_yet_to_reach_is_not_denied() {
    use keelhaul_protocol::{archive::Lookup, settlement::BatchNumber};

    let mut rig = Rig::new(book(1, 100, &mut ChaCha8Rng::seed_from_u64(1)), 1);
    assert!(rig.ask(0, &Lookup::Annexes { from: BatchNumber(1), first: Seq(1), last: Seq(9) }).is_none());
}

#[test]
fn an_unreadable_file_is_an_obstacle_to_mending_only_before_a_hole_in_its_run() {
    for (place, is_obstacle) in [(0, true), (15, false)] {
        let (rig, hole, _) = venue_with_a_hole_across_two_runs();
        let key =
            rig.store.list("transactions").unwrap().into_iter().take(place + 1).next_back().unwrap().key;
        rig.store.make_unreadable(&key);
        let mut tables = Tables::open(&VenueStore::simulated(&rig.store).skipping()).unwrap();
        tables.check(Seq(0)).unwrap();
        let obstacle = tables.obstacle_to_mending(Seq(hole.0 - 1), tables.last()).unwrap();
        assert_eq!(obstacle.map(|it| it.contains(&key)), is_obstacle.then_some(true));
    }
}

#[test]
fn an_unreadable_file_is_an_obstacle_if_nothing_shows_that_it_reaches_the_next() {
    for lost_witnesses in [&["legs"][..], &["index", "legs"]] {
        let (rig, _, _) = venue_with_a_hole_across_two_runs();
        let files = rig.store.list("transactions").unwrap();
        // This one lies in the second run, after its hole.
        let place =
            firsts(&rig, "transactions").partition_point(|&it| it < firsts(&rig, "index/manifests")[1]);
        rig.store.make_unreadable(&files[place].key);
        for folder in lost_witnesses {
            rig.store.list(folder).unwrap().iter().for_each(|it| rig.store.delete(&it.key).unwrap());
        }
        let mut tables = Tables::open(&VenueStore::simulated(&rig.store).skipping()).unwrap();
        tables.check(Seq(0)).unwrap();
        let obstacle = tables.obstacle_to_mending(tables.last(), Seq(0)).unwrap();
        assert_eq!(obstacle.is_some_and(|it| it.contains(&files[place].key)), lost_witnesses.len() == 2);
    }
}
