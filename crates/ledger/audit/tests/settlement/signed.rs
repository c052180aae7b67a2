//! Archives that sign: their chain survives what the posters' did, and a venue from 0.4 goes over to it.

use std::{iter::repeat, rc::Rc, time::Duration};

use keelhaul_audit::{Audit, LedgerSource, Published};
use keelhaul_ledger_format::{BodyEncoder, CodecSegment};
use keelhaul_protocol::{Role, ledger::Rewrite, settlement::BatchNumber};
use keelhaul_sim_world::NetworkConditions;
use rand::Rng;

use crate::{
    assert_settles, audit,
    faults::bulky_traffic,
    forgeries::unsigned_entries,
    snapshots::{assert_ranges_agree, store_of},
    stage::{History, SLOT, Stage, node},
    traffic,
};

pub fn strike(stage: &mut Stage) {
    let rng = stage.world.rng();
    let (kind, index, flag) = (rng.random_range(0..10), rng.random_range(0..3), rng.random());
    let (archive, poster) = (node(Role::Archive, index), node(Role::Poster, index % 2));
    match kind {
        0 => stage.world.kill(if flag { archive } else { poster }),
        1 | 2 => stage.start_archive(index),
        3 => stage.start_poster(poster.index),
        4 => stage.world.set_paused(archive, flag),
        5 => drop(stage.chain().rewrite(Rewrite { depth: 1 + index as u8 % 2, replace: flag })),
        6 => stage.topology.of(Role::Ledger).for_each(|ledger| stage.world.cut(ledger, archive)),
        7 => stage.world.cut(archive, poster),
        _ => stage.world.heal(),
    }
}

#[test]
fn three_archives_share_a_backlog_through_crashes_pauses_outages_and_rewrites() {
    let sizes = [1, 14_000, 7, 1024, 2048].into_iter().chain(repeat(500));
    let history = Rc::new(History::new(bulky_traffic(36_000), sizes).with_annexes_from(1));
    for seed in 0..2 {
        let mut stage = Stage::signed(seed, history.clone(), Some(200_000));
        stage.world.set_network_conditions(NetworkConditions::LOSSY);
        for _ in 0..30 {
            let gap = SLOT.mul_f64(stage.world.rng().random());
            stage.run_for(gap);
            strike(&mut stage);
        }
        stage.world.heal();
        stage.start_archive(0);
        stage.start_poster(1);
        assert_settles(&mut stage, &format!("seed {seed}"));
        assert!(stage.shared.borrow().settled.released.0 > 0, "segments ended and history was pruned");
        assert_eq!(audit(&mut *stage.chain()).unwrap().0.skipped_entries, 0, "a fault raised a false alert");
    }
}

#[test]
fn signed_entries_fill_every_slot_of_a_backlog_and_headers_still_go_first() {
    let history = Rc::new(History::new(bulky_traffic(150_000), repeat(5000)).with_annexes_from(1));
    let mut stage = Stage::signed(1, history, None);
    stage.world.set_network_conditions(NetworkConditions::LOSSY);
    [(Role::Ledger, 0), (Role::Archive, 1)]
        .into_iter()
        .for_each(|(role, at)| stage.world.kill(node(role, at)));
    stage.run_for(SLOT * 3);
    assert!(stage.shared.borrow().settled.drain_bytes_per_second > 0);
    stage.world.kill(node(Role::Poster, 0));
    assert_settles(&mut stage, "backlog");
    let usage = stage.usage();
    assert!(usage.entries >= 12 && usage.slots_used >= 0.95 && usage.fullness_min >= 0.99, "{usage:?}");
    assert!(usage.anchoring_max <= Duration::from_secs(30), "{usage:?}");
}

#[test]
fn every_annex_comes_back_from_the_ledger_wherever_reading_begins() {
    let mut history = History::new(traffic(8, 3000), repeat(100)).with_annexes_from(1);
    // It spans two frames and five entries.
    history.annexes[12] = vec![7; 1_100_000].into();
    let mut stage = Stage::signed(1, Rc::new(history.clone()), Some(9000));
    assert_settles(&mut stage, "with annexes");
    let chain = &mut *stage.chain();
    for after in [0, 11, 12, 13, 25] {
        let mut published = Published::after(chain, BatchNumber(after)).unwrap().unwrap();
        let frames = std::iter::from_fn(|| published.next_frame(chain).unwrap());
        let annexes = frames.filter(|frame| frame.first == frame.header.first).map(|frame| frame.annex);
        assert!(annexes.eq(history.annexes[after as usize..].iter().cloned()), "after batch {after}");
    }
    assert_ranges_agree(chain, &store_of(&history, [5, 12, 13, 20]), "with annexes");
}

/// A venue whose ledger has one entry of 0.4, with as much of its first batches as fits.
fn begun_by_0_4(history: &History, batches: usize) -> Stage {
    let mut stage = Stage::new(1, Rc::new(history.clone()));
    let entries = unsigned_entries(history, batches, BodyEncoder::new(CodecSegment::default()));
    crate::forgeries::extend(&mut stage.chain(), entries.into_iter().take(1));
    stage.run_for(SLOT * 3);
    stage.has_unsigned_past = true;
    stage.start_poster(0);
    stage
}

#[test]
fn a_chain_from_0_4_is_signed_from_the_middle_of_a_half_posted_batch() {
    let history = History::new(bulky_traffic(60_000), repeat(2000)).with_annexes_from(21);
    let mut stage = begun_by_0_4(&history, 10);
    let left_at = stage.chain().standing().unwrap().tip.watermarks;
    assert!(left_at.published < left_at.anchored);
    assert_settles(&mut stage, "across the switch");
    let chain = &mut *stage.chain();
    assert!(chain.final_entries().skip(1).all(|entry| entry.payload.starts_with(b"KEEL\x03")));
    assert_ranges_agree(chain, &store_of(&history, [8, 19, 22, 27]), "across the switch");
}

#[test]
fn an_audit_that_resumes_in_a_signed_chain_still_skips_unsigned_entries() {
    let mut stage = begun_by_0_4(&History::new(traffic(9, 3000), repeat(100)).with_annexes_from(3), 2);
    assert_settles(&mut stage, "across the switch");
    let (folder, chain) = (tempfile::tempdir().unwrap(), &mut *stage.chain());
    let (path, mut first) = (folder.path().join("state"), Audit::start(chain).unwrap());
    while !first.has_caught_up() {
        first.step().unwrap();
    }
    first.save(&path).unwrap();
    let nothing = keelhaul_ledger_format::Payload {
        headers: Vec::new(),
        watermarks: Default::default(),
        body: Default::default(),
    };
    crate::forgeries::extend(chain, [nothing.encode()]);
    let mut resumed = Audit::resume(chain, &path).unwrap();
    assert_eq!((resumed.step().unwrap(), resumed.summary().skipped_entries), (None, 1));
}
