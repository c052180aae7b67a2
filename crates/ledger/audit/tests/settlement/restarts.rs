//! An archive that restarts can publish nothing until it has compressed the current segment again.

use std::{iter::repeat, rc::Rc, time::Duration};

use keelhaul_protocol::{Report, Role};

use crate::{
    stage::{History, SLOT, Stage, node},
    traffic,
};

/// A venue in the middle of a segment, which goes on trading.
fn within_a_segment() -> Stage {
    let history = History::new(traffic(3, 4000), repeat(10)).with_annexes_from(1);
    let mut stage = Stage::signed(0, Rc::new(history), None);
    assert!(stage.run_until(SLOT * 40, |stage| finalized(stage) >= 1000));
    stage
}

fn finalized(stage: &Stage) -> u64 {
    stage.shared.borrow().settled.finalized.0
}

/// Compression takes no time in this world, unless turns are slow.
fn restart(stage: &mut Stage, index: u16) {
    stage.start_archive(index);
    stage.world.set_slow(node(Role::Archive, index), Some(Duration::from_millis(100)));
}

fn report(stage: &Stage) -> Report {
    stage.world.report(node(Role::Archive, 0)).unwrap()
}

#[test]
fn a_restarted_archive_is_unhealthy_until_it_has_compressed_what_is_published() {
    let mut stage = within_a_segment();
    let published = finalized(&stage);
    restart(&mut stage, 0);
    assert!(stage.run_until(SLOT * 100, |stage| report(stage).is_ready()));
    assert!(report(&stage).metric("encoded_seq") >= published, "{:?}", report(&stage));
}

#[test]
fn a_restarted_archive_becomes_healthy_without_the_base_ledger() {
    let mut stage = within_a_segment();
    (0..3).for_each(|index| stage.world.kill(node(Role::Ledger, index)));
    restart(&mut stage, 0);
    assert!(stage.run_until(SLOT / 2, |stage| report(stage).is_ready()));
}

#[test]
#[should_panic(expected = "publishing stands still")]
fn known_issue_publishing_goes_on_while_all_archives_keep_restarting() {
    let mut stage = within_a_segment();
    let [before, after] = [(); 2].map(|()| {
        for _ in 0..10 {
            (0..3).for_each(|index| restart(&mut stage, index));
            stage.run_for(SLOT * 3 / 2);
        }
        stage.shared.borrow().settled.clone()
    });
    assert!(after.anchored > before.anchored);
    assert!(after.finalized > before.finalized, "publishing stands still");
}
