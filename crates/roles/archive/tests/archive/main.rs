//! Archives in a simulated world, checked against a script of the log.

mod backup;
mod closes;
mod damage;
mod faults;
mod finality;
mod forks;
mod loading;
mod questions;
mod rig;
mod root_votes;
mod script;
mod slow_readers;
mod slow_refill;
mod stored;

use std::time::Duration;

use keelhaul_archive::Settings;
use keelhaul_clearing::{
    Account, AccountId, Amount, AssetId, BrokerId, Packed, Seq, Shard, Transaction, Write,
};
use keelhaul_disk::Disk;
use keelhaul_protocol::{
    Node, Role,
    archive::{Lookup, LookupResult},
    log::LogIndex,
    settlement::SettlementProgress,
};
use keelhaul_store::Store;

use crate::{
    rig::{ARCHIVES, Rig, SHARDS, archive, node},
    script::Script,
};

/// The entry of the log that switches the formats. The logs in `switched.rs` begin in those of 0.4.
const SWITCH_AT: u64 = 1;

#[test]
fn every_archive_answers_for_all_that_it_was_given() {
    for settings in [Settings::default(), Settings::small()] {
        let mut rig = Rig::new(1, 2000, settings);
        rig.play_out();
        ARCHIVES.into_iter().for_each(|index| rig.examine(index).unwrap());
        for header in rig.script.clone().headers.iter().step_by(7) {
            let result = rig.look_up(0, Lookup::HeaderOf(header.last));
            assert!(matches!(result, Some(LookupResult::HeaderOf(Some(found))) if found == *header));
        }
        assert!(matches!(
            rig.look_up(0, Lookup::HeaderOf(Seq(u64::MAX))),
            Some(LookupResult::HeaderOf(None))
        ));
    }
}

#[test]
fn a_large_checkpoint_can_be_read_a_page_from_each_archive() {
    // All in one partition, and one account with more balances than fit in a chunk.
    let accounts = || (1..6000).map(|round| AccountId(round << 12));
    let open = accounts().map(|first| Write::Accounts { first, count: 16, record: Account::default() });
    // The amounts must not compress.
    let amount = |asset: u32| Amount(u64::from(asset + 1).wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 8);
    let credit =
        |first, count, asset| Write::Credit { first, count, asset: AssetId(asset), amount: amount(asset) };
    let wide = accounts().map(|first| credit(first, 16, 0));
    let deep = (0..200_000).map(|asset| credit(AccountId(1 << 20), 1, asset));
    let mut rig =
        Rig::playing(9, Script::new(9, 300, open.chain(wide).chain(deep).collect()), Settings::small());
    rig.play_out();
    rig.world.run_for(Duration::from_secs(2));
    assert!(rig.page(0, Shard::WHOLE, None).unwrap().count > 1 && rig.metric(0, "checkpoints_total") > 1);
    ARCHIVES.into_iter().for_each(|index| rig.examine(index).unwrap());
}

#[test]
fn an_executor_may_turn_to_another_archive_at_any_entry() {
    let mut rig = Rig::new(2, 600, Settings::default());
    let (mut state, start) = rig.load(0, Shard { index: 1, count: SHARDS }).unwrap();
    let mut reached = start.index;
    for turn in 0..100 {
        rig.play(6);
        reached = rig.follow(turn % 3, &mut state, reached).unwrap();
    }
    assert!(reached.0 > 590);
}

#[test]
fn checkpoints_wait_for_roots_and_then_replace_the_writes() {
    let mut rig = Rig::new(3, 1200, Settings::small());
    let executor = node(Role::Executor, 0);
    rig.world.kill(executor);
    rig.play(600);
    assert_eq!(["rooted_batch", "checkpoint_index"].map(|name| rig.metric(0, name)), [0, 0]);

    rig.start(executor);
    rig.settle();
    rig.play_out();
    rig.world.run_for(Duration::from_secs(2));
    let names = rig.disks[0].list().unwrap();
    let count = |kind| names.iter().filter(|name| name.starts_with(kind)).count();
    assert!(count("state") == 1 && count("history") > 5, "{names:?}");
    // The writes are kept from the last snapshot but one.
    let snapshots = rig.store.list("backup/0/snapshots").unwrap();
    let (_, previous) = snapshots[snapshots.len() - 2].key.rsplit_once('/').unwrap();
    let oldest_writes = names.iter().find(|name| name.starts_with("writes"));
    assert_eq!(oldest_writes, Some(&format!("writes-{previous}")));
    let mut genesis = rig.script.state(Shard::WHOLE, LogIndex(0));
    assert_eq!(rig.follow(0, &mut genesis, LogIndex(0)), Some(LogIndex(0)), "it says that they are gone");
}

#[test]
fn the_limits_on_the_sequence_follow_the_roots_and_the_tables() {
    let mut rig = Rig::new(3, 600, Settings { unrooted_max: 100, ..Settings::small() });
    let limits = |rig: &Rig| {
        let limits =
            rig.world.node::<keelhaul_archive::Archive>(archive(0)).unwrap().status().limits.unwrap();
        (limits.by_restart.0, limits.by_store.0)
    };
    rig.world.kill(node(Role::Executor, 0));
    rig.store.set_condition(keelhaul_store::Condition::Away);
    rig.play(600);
    assert_eq!(limits(&rig), (100, 600));

    rig.start(node(Role::Executor, 0));
    rig.store.set_condition(keelhaul_store::Condition::Healthy);
    rig.world.run_for(Duration::from_secs(30));
    let stored = rig.metric(0, "history_stored_seq");
    assert!(stored > 0 && limits(&rig) == (rig.position().seq.0 + 100, stored + 600));
}

#[test]
fn an_archive_cut_off_from_resolvers_and_executors_follows_its_peers() {
    let mut rig = Rig::new(4, 400, Settings::small());
    for index in 0..SHARDS {
        rig.world.cut(node(Role::Resolver, index), archive(0));
        rig.world.cut(node(Role::Executor, index), archive(0));
    }
    rig.play_out();
    rig.examine(0).unwrap();
}

#[test]
fn a_resolver_that_is_added_is_asked_for_blocks() {
    let mut rig = Rig::new(4, 100, Settings::small());
    let (added, mut topology) = (node(Role::Resolver, 2), rig.topology.clone());
    topology.nodes.push(added);
    rig.start(added);
    rig.world.call(archive(0), |archive: &mut keelhaul_archive::Archive, _| archive.reconfigure(&topology));
    (0..2).for_each(|index| rig.world.kill(node(Role::Resolver, index)));
    rig.play_out();
}

#[test]
fn the_last_roots_come_back_after_a_restart() {
    let mut rig = Rig::new(5, 100, Settings::small());
    rig.play_out();
    rig.start(archive(0));
    let expected = rig.script.roots.last().unwrap().clone();
    let result = rig.look_up(0, Lookup::Roots(expected.batch));
    let Some(LookupResult::Roots(roots, header)) = result else { panic!("{result:?}") };
    assert_eq!((header.number, *roots), (expected.batch, expected));
}

#[test]
fn the_backlog_and_the_release_follow_the_ledger() {
    let mut rig = Rig::new(7, 600, Settings::small());
    rig.play_out();
    let (published, finalized) = (rig.script.headers[30].last, rig.script.headers[20].last);
    rig.post(&SettlementProgress {
        revision: rig::revision(2),
        certified: published,
        finalized,
        ..SettlementProgress::default()
    });
    rig.post(&SettlementProgress { revision: rig::revision(1), ..SettlementProgress::default() });
    let pending: Packed<Transaction> =
        rig.script.history[published.0 as usize..].iter().map(|(transaction, _)| transaction).collect();
    let mut annex_bytes = 0;
    for header in &rig.script.clone().headers[31..] {
        let lookup = Lookup::Annexes { from: header.number, first: header.first, last: header.last };
        let Some(LookupResult::Annexes(annexes)) = rig.look_up(0, lookup) else { panic!("no annex") };
        annex_bytes += annexes[0].1.len();
    }
    assert_eq!(rig.metric(0, "backlog_bytes"), (pending.bytes().len() + annex_bytes) as u64);
    assert!(rig.script.positions[rig.released(0).unwrap().0 as usize].seq <= finalized);
}

#[test]
fn archives_that_restart_count_nothing_as_backlog_that_is_published() {
    let mut rig = Rig::new(7, 600, Settings::small());
    rig.play_out();
    rig.world.kill(archive(0));
    let settlement = SettlementProgress { certified: rig.script.headers[30].last, ..Default::default() };
    rig.post(&settlement);
    let backlog = rig.metric(1, "backlog_bytes");
    rig.start(archive(0));
    rig.world.run_for(Duration::from_secs(1));
    assert_eq!(rig.metric(0, "backlog_bytes"), backlog, "its peers know");

    rig.post(&settlement);
    (0..3).for_each(|index| rig.start(archive(index)));
    rig.world.run_for(Duration::from_secs(6));
    assert_eq!(rig.metric(0, "backlog_bytes"), backlog, "its disk knows");
}

#[test]
fn an_archive_that_catches_up_counts_nothing_as_backlog_that_is_published() {
    let mut rig = Rig::new(7, 600, Settings::small());
    rig.play(100);
    rig.post(&SettlementProgress {
        certified: rig.script.headers.last().unwrap().last,
        ..Default::default()
    });
    rig.play_out();
    assert_eq!(rig.metric(0, "backlog_bytes"), 0);
}

#[test]
fn history_is_pruned_only_when_every_limit_allows() {
    let lenient = Settings { history_bytes: 0, history_ms: 0, history_batches: 0, ..Settings::small() };
    let pruned = |settings, released| {
        let mut rig = Rig::new(8, 600, settings);
        rig.play_out();
        rig.post(&SettlementProgress { released: Seq(released), ..SettlementProgress::default() });
        (rig.metric(0, "pruned_seq"), rig)
    };
    assert_eq!(pruned(lenient, 0).0, 0);
    assert_eq!(pruned(Settings { history_bytes: 1 << 20, ..lenient }, 1000).0, 0);
    assert_eq!(pruned(Settings { history_ms: 600_000, ..lenient }, 1000).0, 0);
    assert_eq!(pruned(Settings { history_batches: 300, ..lenient }, 1000).0, 0);

    let (floor, mut rig) = pruned(lenient, 1000);
    assert!((1..=1000).contains(&floor));
    // The next check of the backup prunes that too.
    rig.world.run_for(Duration::from_secs(6));
    rig.start(archive(0));
    rig.stage.dropped.set(600);
    rig.disks[1].wipe();
    rig.start(archive(1));
    rig.settle();
    for index in [0, 1] {
        assert_eq!(rig.metric(index, "pruned_seq"), floor);
        // The store still knows a number that the files have lost.
        rig.stream_range(index, 0, 1, 1).unwrap();
        rig.read_history(index, Seq(floor + 1), 10).unwrap();
    }
}

#[test]
fn an_exact_lookup_gives_the_entries_that_were_asked_for_and_none_of_their_bundles_others() {
    let mut rig = Rig::new(5, 200, Settings::small());
    rig.play_out();
    let (last, mut cut_count) = (rig.position().seq.0, 0);
    for (from, limit) in (1..=last).step_by(7).map(Seq).zip([1, 2, 5, 30].into_iter().cycle()) {
        let [whole, exact] = [None, Some(BrokerId(1))].map(|repeater| {
            match rig.look_up(0, Lookup::Entries { from, limit, min_seq: from, repeater }) {
                Some(LookupResult::Entries(bundles)) => bundles,
                other => panic!("{other:?}"),
            }
        });
        let asked =
            whole.iter().flat_map(|it| it.entries()).skip_while(|it| it.seq < from).take(limit as usize);
        assert_eq!(Vec::from_iter(exact.iter().flat_map(|it| it.entries())), Vec::from_iter(asked));
        cut_count += u32::from(exact != whole);
    }
    assert!(cut_count > 10);
}

#[test]
fn archives_that_all_restart_give_the_saved_backlog_as_a_bound_at_once() {
    let mut rig = Rig::new(7, 600, Settings::small());
    rig.play_out();
    rig.post(&SettlementProgress { certified: rig.script.headers[30].last, ..Default::default() });
    let backlog = rig.metric(0, "backlog_bytes");
    (0..3).for_each(|index| rig.start(archive(index)));
    rig.world.run_for(Duration::from_millis(200));
    let status = rig.world.call(archive(0), |it: &mut keelhaul_archive::Archive, _| it.status()).unwrap();
    assert_eq!(status.backlog_bytes_max, Some(backlog));
}
