//! Until a batch is final, a rewrite of the base ledger may call for its transactions again.

use keelhaul_archive::Settings;
use keelhaul_protocol::settlement::SettlementProgress;

use crate::rig::{Rig, revision};

#[test]
fn history_that_is_published_but_not_final_is_neither_pruned_nor_released() {
    let lenient = Settings { history_bytes: 0, history_ms: 0, history_batches: 0, ..Settings::small() };
    let mut rig = Rig::new(1, 600, lenient);
    rig.play_out();
    let all = rig.script.headers.last().unwrap().last;
    let published = SettlementProgress {
        revision: revision(1),
        anchored: all,
        certified: all,
        ..SettlementProgress::default()
    };
    rig.post(&published);
    assert_eq!((rig.metric(0, "pruned_seq"), rig.released(0)), (0, None));

    rig.post(&SettlementProgress { revision: revision(2), finalized: all, released: all, ..published });
    assert!(rig.metric(0, "pruned_seq") > 0 && rig.released(0).is_some());
}
