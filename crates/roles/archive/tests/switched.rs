//! The archives' tests of faults once more, on a log that turns to the formats of 0.5 on its way, and tests of those formats.

#![allow(dead_code, reason = "some helpers serve only the tests that are not repeated here")]

#[path = "archive"]
mod shared {
    pub mod backup;
    pub mod damage;
    pub mod faults;
    pub mod loading;
    pub mod questions;
    pub mod rig;
    pub mod script;
    pub mod slow_readers;
    pub mod slow_refill;
}

use std::time::Duration;

use keelhaul_archive::Settings;
use keelhaul_clearing::{Account, AccountId, Amount, AssetId, Shard, Write};
use keelhaul_disk::Disk;
use shared::*;

use crate::{
    faults::contents,
    rig::{ARCHIVES, Rig, archive},
    script::Script,
};

/// The entry of the log that switches the formats.
const SWITCH_AT: u64 = 150;

/// Its state is far larger than what a segment changes.
fn large_venue(length: u64) -> Rig {
    let opening = (1..=10).map(|run| AccountId(run * 100_000)).flat_map(|first| {
        let credit = Write::Credit { first, count: 1000, asset: AssetId(first.0), amount: Amount(7) };
        [Write::Accounts { first, count: 1000, record: Account::default() }, credit]
    });
    Rig::playing(1, Script::new(1, length, opening.collect()), Settings::small())
}

#[test]
fn most_checkpoints_write_no_image_and_old_layers_go() {
    let (mut rig, mut images) = (large_venue(8000), std::collections::BTreeSet::new());
    for _ in 0..40 {
        rig.play(200);
        images.extend(contents(&rig, 0, "state").into_iter().map(|(name, _)| name));
    }
    assert!(images.len() > 2 && rig.metric(0, "checkpoints_total") > 5 * images.len() as u64, "{images:?}");
    rig.world.run_for(Duration::from_secs(2));
    let image = contents(&rig, 0, "state").pop().unwrap().0.replace("state", "layer");
    assert!(contents(&rig, 0, "layer").iter().all(|(name, _)| *name >= image));
    ARCHIVES.into_iter().for_each(|index| rig.examine(index).unwrap());
}

#[test]
fn a_layer_or_a_registry_that_is_harmed_is_refilled_and_meanwhile_gives_no_wrong_answer() {
    for (kind, harm) in ["layer", "registry"].into_iter().flat_map(|kind| (0..6).map(move |it| (kind, it))) {
        let mut rig = large_venue(900);
        rig.play_out();
        rig.world.run_for(Duration::from_secs(3));
        let (name, bytes) = contents(&rig, 0, kind).remove(0);
        match harm / 2 {
            0 => rig.disks[0].flip_bit_in(&name, 4 * bytes.len() as u64),
            1 => rig.disks[0].truncate(&name, bytes.len() as u64 / 2).unwrap(),
            _ => rig.disks[0].remove(&name).unwrap(),
        }
        if harm % 2 == 1 {
            rig.start(archive(0));
        }
        rig.load(0, Shard::WHOLE);
        rig.world.run_for(Duration::from_secs(12));
        rig.settle();
        rig.examine(0).unwrap();
    }
}

#[test]
fn power_may_fail_at_any_moment_of_the_migration() {
    for blocks in (150..400).step_by(7) {
        let mut rig = Rig::new(3, 600, Settings::small());
        rig.play(blocks);
        for index in ARCHIVES {
            rig.disks[usize::from(index)].lose_power(blocks as u64 + u64::from(index));
            rig.start(archive(index));
        }
        rig.play_out();
        ARCHIVES.into_iter().for_each(|index| rig.examine(index).unwrap());
    }
}
