//! A node that catches up under load gets there, however slowly it reads.

use std::time::Duration;

use keelhaul_archive::Settings;
use keelhaul_clearing::Shard;
use keelhaul_disk::Disk;

use crate::rig::Rig;

#[test]
fn a_checkpoint_lasts_while_it_is_read_and_holds_up_no_later_one() {
    let mut rig = Rig::new(1, 4000, Settings::small());
    rig.play(400);
    let (mut state, start) = rig.load(0, Shard::WHOLE).unwrap();
    let checkpoint = rig.page(0, Shard::WHOLE, None).unwrap().checkpoint;
    let made = rig.metric(0, "checkpoints_total");
    for _ in 0..60 {
        rig.play(50);
        assert_eq!(rig.page(0, Shard::WHOLE, Some((checkpoint, 0))).unwrap().position, start);
    }
    assert!(rig.metric(0, "checkpoints_total") > made + 15);
    assert!(rig.follow(0, &mut state, start.index).unwrap() > start.index);

    rig.world.run_for(Duration::from_secs(3));
    assert_eq!(rig.disks[0].list().unwrap().iter().filter(|name| name.starts_with("manifest")).count(), 1);
}

#[test]
fn the_writes_last_while_they_are_asked_for_and_no_longer() {
    let mut rig = Rig::new(2, 4000, Settings::small());
    rig.play(400);
    let (state, start) = rig.load(0, Shard::WHOLE).unwrap();
    for _ in 0..60 {
        rig.play(50);
        assert!(rig.follow(0, &mut state.clone(), start.index).unwrap() > start.index);
    }
    rig.world.run_for(Duration::from_secs(3));
    assert_eq!(rig.follow(0, &mut state.clone(), start.index), Some(start.index));
    assert!(!rig.disks[0].list().unwrap().contains(&format!("writes-{:020}", start.index.0)));
}
