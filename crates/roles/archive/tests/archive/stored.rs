//! What an archive does with the object store: it prunes only what is there, and answers from it afterwards.

use std::time::Duration;

use keelhaul_archive::Settings;
use keelhaul_clearing::Seq;
use keelhaul_protocol::{
    archive::{Lookup, LookupResult},
    log::Reference,
    settlement::SettlementProgress,
};
use keelhaul_store::Condition;

use crate::{
    rig::{ARCHIVES, Rig, archive},
    script,
};

fn forgetful_archives() -> Rig {
    Rig::new(8, 600, Settings { history_bytes: 0, history_ms: 0, history_batches: 0, ..Settings::small() })
}

/// Lets the archives store what they will, and then prune what they may.
fn store_and_prune(rig: &mut Rig) {
    rig.world.run_for(Duration::from_secs(60));
    rig.post(&SettlementProgress { released: rig.position().seq, ..SettlementProgress::default() });
}

fn assert_remembers_everything(rig: &mut Rig, index: u16) {
    let (script, end, mut from) = (rig.script.clone(), rig.position().seq, Seq(1));
    while from <= end {
        let found = rig.look_up(index, Lookup::Entries { from, limit: 300, min_seq: from, repeater: None });
        let Some(LookupResult::Entries(bundles)) = found else { panic!("from {from}: {found:?}") };
        for entry in bundles.iter().flat_map(|bundle| bundle.entries()) {
            assert_eq!((entry.transaction, entry.outcome), script.history[entry.seq.0 as usize - 1]);
            from = Seq(entry.seq.0 + 1);
        }
    }
    let first = rig.look_up(
        index,
        Lookup::Reference { reference: Reference::Stream(script::stream(0), 1), min_seq: end },
    );
    assert!(matches!(first, Some(LookupResult::Reference(Some(seq))) if seq == script.streams[0][0]));
}

#[test]
fn nothing_is_pruned_while_the_store_is_away_or_full() {
    for condition in [Condition::Away, Condition::Full] {
        let mut rig = forgetful_archives();
        rig.store.set_condition(condition);
        rig.play_out();
        store_and_prune(&mut rig);
        assert_eq!(rig.metric(0, "pruned_seq"), 0);
        assert_remembers_everything(&mut rig, 0);

        rig.store.set_condition(Condition::Healthy);
        store_and_prune(&mut rig);
        assert!(rig.metric(0, "pruned_seq") > 1_000);
        assert_remembers_everything(&mut rig, 0);
    }
}

#[test]
fn an_archive_that_was_emptied_answers_from_the_store_for_what_all_have_pruned() {
    let mut rig = forgetful_archives();
    rig.play_out();
    store_and_prune(&mut rig);
    assert!(ARCHIVES.into_iter().all(|index| rig.metric(index, "pruned_seq") > 1_000));

    rig.stage.dropped.set(600);
    rig.disks[1].wipe();
    rig.start(archive(1));
    rig.settle();
    assert_remembers_everything(&mut rig, 1);
}
