//! A mirror signs only for bodies that are true and synced, and keeps them.

use std::cell::Cell;

use keelhaul_disk::Disk;
use keelhaul_mirror::Storage;
use keelhaul_protocol::Message;
use keelhaul_sim_world::Delivery;

use super::*;

#[test]
fn all_that_a_mirror_signs_for_would_survive_a_loss_of_power_at_that_moment() {
    let mut venue = Venue::new(1, small_history(4), 3, Publish::Never);
    let (disks, history, checked) = (venue.disks.clone(), venue.stage.history.clone(), Rc::new(Cell::new(0)));
    let newest = checked.clone();
    venue.stage.world.set_filter(move |from, _, message| {
        if let Message::Mirror(MirrorMessage::Receipt(receipt)) = message
            && receipt.held.0 > newest.get()
        {
            newest.set(receipt.held.0);
            let copy = SimulatedDisk::new();
            copy.restore(&disks[usize::from(from.index)].snapshot());
            copy.lose_power(receipt.held.0);
            assert!(history.headers[..receipt.held.0 as usize].iter().all(|it| body_on(&copy, it).is_some()));
            assert!(Storage::survey(Box::new(copy)).unwrap().held() >= receipt.held);
        }
        Delivery::Pass
    });
    venue.assert_settles("with no fault");
    assert_eq!(checked.get(), 20);
}

#[test]
fn mirrors_sign_for_nothing_after_a_body_that_lacks_its_headers_hash() {
    let mut history = small_history(5);
    history.transactions.swap(450, 550);
    let mut venue = Venue::new(1, history, 3, Publish::Never);
    venue.run_for(SLOT * 7);
    assert_eq!((venue.held(0), venue.included().published.batch.0), (4, 4));
}

#[test]
fn a_mirror_that_has_lost_a_body_signs_for_nothing_after_it() {
    let mut venue = Venue::new(1, small_history(6), 3, Publish::Never);
    venue.run_for(SLOT * 4);
    // The archives can no longer give that body either.
    Rc::make_mut(&mut venue.stage.history).transactions[100..200].reverse();
    venue.stage.start_archives();
    let name = venue.disks[0].list().unwrap().into_iter().filter(|name| name.starts_with("body-")).nth(1);
    venue.disks[0].remove(&name.unwrap()).unwrap();
    venue.run_for(SLOT * 2);
    assert_eq!((venue.held(0), venue.held(1), venue.included().published.batch.0), (1, 20, 20));
    let has_signed = Rc::new([(); 3].map(|()| Cell::new(None)));
    let seen = has_signed.clone();
    venue.stage.world.set_filter(move |from, _, message| {
        if let Message::Mirror(MirrorMessage::Receipt(receipt)) = message {
            seen[usize::from(from.index)].set(Some(receipt.signature.is_some()));
        }
        Delivery::Pass
    });
    venue.run_for(SLOT);
    assert_eq!(has_signed.each_ref().map(Cell::get), [false, true, true].map(Some));
}

#[test]
fn a_mirror_mends_any_file_that_rots_and_refills_an_empty_disk() {
    let mut venue = Venue::new(1, small_history(7), 3, Publish::Never);
    venue.assert_settles("with no fault");
    let is_whole = |venue: &Venue| {
        let has_bodies = venue.stage.history.headers.iter().all(|it| body_on(&venue.disks[0], it).is_some());
        has_bodies && venue.held(0) == 20 && Storage::survey(venue.disks[0].share()).unwrap().held().0 == 20
    };
    for name in venue.disks[0].list().unwrap() {
        venue.disks[0].flip_bit_in(&name, 200);
        venue.run_for(SLOT);
        assert!(is_whole(&venue), "after damage to {name}");
    }
    venue.disks[0].wipe();
    venue.start_mirror(0);
    venue.run_for(SLOT);
    assert!(is_whole(&venue));
}

#[test]
fn a_mirror_follows_headers_that_are_replaced_and_keeps_the_bodies_that_it_had() {
    let (old, mut transactions) = (small_history(8), small_history(8).transactions);
    transactions[300..].reverse();
    // The new chain is the shorter, so no next header can show the mirrors that it is another.
    let new = History::new(transactions, [100; 10]).with_annexes_from(1);
    let mut venue = Venue::new(1, old.clone(), 3, Publish::Never);
    (0..2).for_each(|index| venue.stage.world.kill(node(Role::Poster, index)));
    venue.run_for(SLOT * 4);
    assert_eq!(venue.held(0), 20);
    venue.stage.shared.borrow_mut().sealed = 10;
    venue.stage.history = Rc::new(new);
    venue.stage.start_archives();
    venue.stage.start_poster(0);
    venue.assert_settles("after a recovery");
    assert!(venue.stage.world.report(node(Role::Mirror, 0)).unwrap().is_ready());
    assert!(old.headers.iter().all(|header| body_on(&venue.disks[0], header).is_some()));
}

#[test]
fn a_damaged_header_costs_a_mirror_no_body() {
    for restarts in [false, true] {
        let mut venue = Venue::new(1, small_history(6), 3, Publish::Never);
        venue.run_for(SLOT * 4);
        // The archives can no longer give the first bodies.
        Rc::make_mut(&mut venue.stage.history).transactions[..300].reverse();
        venue.stage.start_archives();
        venue.disks[0].flip_bit_in("headers", 200);
        if restarts {
            venue.start_mirror(0);
        }
        venue.run_for(SLOT * 2);
        assert_eq!((venue.held(0), Storage::survey(venue.disks[0].share()).unwrap().held().0), (20, 20));
    }
}

#[test]
fn a_mirror_that_fetches_a_body_again_keeps_an_annex_that_the_archives_have_lost() {
    let mut venue = Venue::new(1, small_history(6), 3, Publish::Never);
    venue.run_for(SLOT * 4);
    let annex = std::mem::take(&mut Rc::make_mut(&mut venue.stage.history).annexes[1]);
    venue.stage.start_archives();
    venue.disks[0].remove("headers").unwrap();
    venue.start_mirror(0);
    venue.run_for(SLOT * 2);
    let header = venue.stage.history.headers[1];
    let file = keelhaul_mirror::read_body_file(&mut venue.disks[0], header.number, &header.transactions_hash);
    assert_eq!((venue.held(0), keelhaul_mirror::BodyFile::parse(&file.unwrap()).unwrap().annex), (20, annex));
}

#[test]
fn a_mirror_mends_a_file_that_holds_another_batch() {
    let mut venue = Venue::new(1, small_history(7), 3, Publish::Never);
    venue.assert_settles("with no fault");
    let (disk, headers) = (&mut venue.disks[0], venue.stage.history.headers.clone());
    let (truth, names) = (body_on(disk, &headers[0]), disk.list().unwrap());
    let other = read_body_file(disk, headers[1].number, &headers[1].transactions_hash).unwrap();
    disk.write(names.iter().find(|name| name.starts_with("body-")).unwrap(), 0, &other).unwrap();
    assert_ne!(body_on(disk, &headers[0]), truth);
    venue.run_for(SLOT);
    assert_eq!(body_on(&venue.disks[0], &headers[0]), truth);
}

#[test]
fn an_audit_in_ranges_lists_the_keys_that_signed_only_early_certificates() {
    let history = History::new(traffic(7, 2000), repeat(40)).with_annexes_from(1);
    let mut venue = Venue::new(1, history, 3, Publish::Never);
    venue.run_for(SLOT * 3);
    for index in 0..2 {
        venue.disks[usize::from(index)].wipe();
        venue.start_mirror(index);
    }
    venue.assert_settles("with two new keys");
    let (chain, disk) = (venue.stage.chain().clone(), venue.disks[2].clone());
    let mirror = Box::new(move |header: &Header| Ok(body_on(&disk, header))) as Box<dyn BodySource>;
    let bodies: keelhaul_audit::BodySources = Arc::new([("a mirror".to_owned(), mirror)]);
    let [whole, in_ranges] = [vec![], vec![36]].map(|batches| {
        let store = crate::snapshots::store_of(&venue.stage.history, batches);
        let findings =
            keelhaul_audit::audit_ranges(|| Ok(chain.clone()), &store, &bodies, 4.try_into().unwrap());
        findings.unwrap().0.mirror_keys
    });
    assert!(whole.len() > 3);
    assert_eq!(in_ranges, whole);
}
