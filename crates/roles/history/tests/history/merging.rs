//! What merging costs in calls to the store, and how it catches up.

use std::{collections::BTreeMap, sync::Arc};

use keelhaul_clearing::{AccountId, Seq};
use keelhaul_protocol::{archive::Lookup, history::StatementQuery};
use keelhaul_store::{Call, Fault, Store};
use parking_lot::Mutex;
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;

use crate::{
    book,
    rig::{Rig, SLOT},
};

fn rig() -> Rig {
    Rig::new(book(1, 5_000, &mut ChaCha8Rng::seed_from_u64(1)), 1)
}

#[test]
fn a_merge_reads_a_part_of_many_row_groups_in_a_few_calls() {
    let (mut rig, reads) = (rig(), Arc::new(Mutex::new(BTreeMap::<String, u32>::new())));
    let counted = reads.clone();
    rig.store.fail_when(move |call, key| {
        if call == Call::Read && key.starts_with("index/") && key.ends_with(".parquet") {
            *counted.lock().entry(key.to_owned()).or_default() += 1;
        }
        None
    });
    // Too few for a run with totals, whose making reads its lines once more.
    rig.execute(2_500);
    rig.run_for(10 * SLOT);
    assert!(rig.metric(0, "history_merges_total") > 0);
    // It is read back, checked, opened and scanned.
    assert!(reads.lock().values().all(|&count| count <= 4), "{:?}", reads.lock());
}

#[test]
fn merges_that_were_held_up_give_the_same_index_as_those_made_in_time() {
    let index = |rig: &Rig| rig.store.list("index").unwrap();
    let mut in_time = rig();
    in_time.execute(u32::MAX.into());
    in_time.run_for(40 * SLOT);

    let mut held_up = rig();
    // Only the oldest merge fails, while those beside it end.
    held_up.store.fail_when(|call, key| {
        let is_oldest_part = key.contains("0000000000000001-") && key.ends_with(".parquet");
        (call == Call::Size && key.starts_with("index/") && is_oldest_part).then_some(Fault::Unreachable)
    });
    held_up.execute(u32::MAX.into());
    held_up.run_for(10 * SLOT);
    assert_eq!(held_up.metric(0, "history_index_runs"), held_up.metric(0, "history_files_total"));
    held_up.store.fail_when(|_, _| None);
    held_up.run_for(30 * SLOT);
    assert_eq!(index(&held_up), index(&in_time));
}

#[test]
fn a_statement_reads_only_the_footer_of_a_small_run_that_lacks_its_account() {
    let (mut rig, reads) = (rig(), Arc::new(Mutex::new(0)));
    rig.execute(2_500);
    // By then the checker rests.
    rig.run_for(300 * SLOT);
    let counted = reads.clone();
    rig.store.fail_when(move |call, key| {
        *counted.lock() += u64::from(call == Call::Read && key.starts_with("index/lines/"));
        None
    });
    let (account, from, to, reader) = (AccountId(u32::MAX), Seq(1), rig.executed, Default::default());
    let query = StatementQuery { account, from, to, limit: 100, is_from_end: false, reader };
    assert_eq!(rig.ask(0, &Lookup::Statement(query)).unwrap().unwrap_statement().lines, []);
    assert_eq!(*reads.lock(), rig.metric(0, "history_index_runs"));
}
