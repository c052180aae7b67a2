//! Whatever befalls the posters, the final chain is the venue's history: no gap, duplicate or fork.

use std::{cell::Cell, iter::repeat, rc::Rc, time::Duration};

use keelhaul_audit::LedgerSource;
use keelhaul_clearing::{
    AccountId, Amount, AssetId, BrokerId, Movement, Operation, Packed, RuleId, Transaction,
};
use keelhaul_protocol::{
    Message, Role,
    archive::{ArchiveMessage, Lookup, LookupResult},
    ledger::{LedgerMessage, Reply, Request, Rewrite},
    settlement::BatchNumber,
};
use keelhaul_rules::Module;
use keelhaul_sim_world::{Delivery, NetworkConditions};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::{
    assert_settles, audit,
    stage::{History, SLOT, Stage, archives_key, node},
    traffic,
};

/// Transactions that no codec can bring under 20 bytes, so that few of them make a backlog.
pub fn bulky_traffic(count: usize) -> Vec<Transaction> {
    let mut rng = ChaCha8Rng::seed_from_u64(1);
    let transfer = |_| {
        let (from, asset) = (rng.random(), AssetId(rng.random()));
        let (to, amount) = (AccountId(from ^ rng.random_range(1..=u32::MAX)), rng.random_range(1..1 << 63));
        let movement = Movement::Transfer { from: AccountId(from), to, asset, amount: Amount(amount) };
        Transaction { by: BrokerId(rng.random()), operation: Operation::Move(movement) }
    };
    (0..count).map(transfer).collect()
}

/// Whether a message moves posting on, as polls that find nothing do not.
fn is_step(message: &Message) -> bool {
    match message {
        Message::Ledger(LedgerMessage::Request { request, .. }) => *request != Request::Head,
        Message::Ledger(LedgerMessage::Response { response, .. }) => response.reply != Reply::Head,
        Message::Archive(ArchiveMessage::Lookup { lookup, .. }) => matches!(lookup, Lookup::Entries { .. }),
        Message::Archive(ArchiveMessage::LookupResult { result, .. }) => {
            !matches!(result, LookupResult::Headers(headers) if headers.is_empty())
        }
        _ => false,
    }
}

/// Kills a lone poster, with the archives and without, just after each message of one whole slot, which all begin by
/// recovering.
fn kill_at_every_step(rewrite: Option<Rewrite>) {
    kill_these_at_every_step(&[Role::Poster], rewrite);
    kill_these_at_every_step(&[Role::Poster, Role::Archive], rewrite);
}

fn kill_these_at_every_step(victims: &'static [Role], rewrite: Option<Rewrite>) {
    let history = Rc::new(History::new(traffic(1, 1500), repeat(50)));
    for fatal_step in 1.. {
        let mut stage = Stage::new(fatal_step, history.clone());
        stage.start_poster(0);
        stage.run_for(SLOT * 4);
        let steps = Rc::new(Cell::new(0));
        let counted = steps.clone();
        stage.world.set_filter(move |from, _, message| {
            if counted.get() >= fatal_step && victims.contains(&from.role) {
                return Delivery::Drop;
            }
            counted.set(counted.get() + u64::from(is_step(message)));
            Delivery::Pass
        });
        stage.start_archives();
        stage.start_poster(0);
        if !stage.run_until(SLOT, |_| steps.get() >= fatal_step) {
            return assert!(fatal_step > 20, "a slot has only {fatal_step} steps");
        }
        stage.world.set_filter(|_, _, _| Delivery::Pass);
        if victims.contains(&Role::Archive) {
            stage.start_archives();
        }
        stage.start_poster(0);
        if let Some(rewrite) = rewrite {
            assert_eq!(stage.chain().rewrite(rewrite), Ok(rewrite.depth));
        }
        assert_settles(&mut stage, &format!("{victims:?} killed at step {fatal_step}"));
    }
}

#[test]
fn a_poster_is_killed_at_every_step() {
    kill_at_every_step(None);
}

#[test]
fn a_poster_is_killed_at_every_step_and_one_entry_is_dropped() {
    kill_at_every_step(Some(Rewrite { depth: 1, replace: false }));
}

#[test]
fn a_poster_is_killed_at_every_step_and_two_entries_are_dropped() {
    kill_at_every_step(Some(Rewrite { depth: 2, replace: false }));
}

#[test]
fn a_poster_is_killed_at_every_step_and_one_entry_is_replaced() {
    kill_at_every_step(Some(Rewrite { depth: 1, replace: true }));
}

#[test]
fn a_poster_is_killed_at_every_step_and_two_entries_are_replaced() {
    kill_at_every_step(Some(Rewrite { depth: 2, replace: true }));
}

fn strike(stage: &mut Stage) {
    let rng = stage.world.rng();
    let (kind, index, replace) = (rng.random_range(0..8), rng.random_range(0..2), rng.random());
    let poster = node(Role::Poster, index);
    match kind {
        0 => stage.world.kill(poster),
        1 | 2 => {
            stage.start_poster(index);
            stage.start_archive(index);
        }
        3 => stage.world.set_paused(poster, replace),
        4 => drop(stage.chain().rewrite(Rewrite { depth: 1 + index as u8, replace })),
        // Appends land, and their replies are lost.
        5 => stage.topology.of(Role::Ledger).for_each(|ledger| stage.world.cut(ledger, poster)),
        6 => stage.world.cut(poster, node(Role::Archive, index)),
        _ => stage.world.heal(),
    }
}

fn size_from_environment(name: &str, usual: u64) -> u64 {
    std::env::var(name).map_or(usual, |size| size.parse().unwrap())
}

/// A seed takes seconds, nearly all in the codec, so the full size is kept for a soak:
///
///     SETTLEMENT_SEEDS=8 SETTLEMENT_TRANSACTIONS=80000 cargo test -p keelhaul-audit two_posters
#[test]
fn two_posters_share_a_backlog_through_crashes_pauses_outages_and_rewrites() {
    let sizes = [1, 14_000, 7, 1024, 2048].into_iter().chain(repeat(500));
    let transactions = bulky_traffic(size_from_environment("SETTLEMENT_TRANSACTIONS", 36_000) as usize);
    let history = Rc::new(History::new(transactions, sizes));
    for seed in 0..size_from_environment("SETTLEMENT_SEEDS", 2) {
        let mut stage = Stage::new(seed, history.clone());
        stage.segment_bytes = Some(200_000);
        stage.world.set_network_conditions(NetworkConditions::LOSSY);
        (0..2).for_each(|index| stage.start_poster(index));
        for _ in 0..30 {
            let gap = SLOT.mul_f64(stage.world.rng().random());
            stage.run_for(gap);
            strike(&mut stage);
        }
        stage.world.heal();
        stage.world.set_paused(node(Role::Poster, 0), false);
        stage.start_poster(1);
        assert_settles(&mut stage, &format!("seed {seed}"));
        assert!(stage.shared.borrow().settled.released.0 > 0, "segments ended and history was pruned");
    }
}

#[test]
fn under_backlog_every_slot_is_full_and_headers_still_go_first() {
    let history = Rc::new(History::new(bulky_traffic(150_000), repeat(5000)));
    let mut stage = Stage::new(1, history);
    stage.world.set_network_conditions(NetworkConditions::LOSSY);
    stage.world.kill(node(Role::Ledger, 0));
    (0..2).for_each(|index| stage.start_poster(index));
    stage.world.kill(node(Role::Archive, 1));
    stage.run_for(SLOT * 3);
    let drain_rate = stage.shared.borrow().settled.drain_bytes_per_second;
    stage.world.kill(node(Role::Poster, 0));
    assert_settles(&mut stage, "backlog");

    let usage = stage.usage();
    assert!(usage.entries >= 12 && usage.slots_used >= 0.95 && usage.fullness_min >= 0.99, "{usage:?}");
    assert!(usage.anchoring_max <= Duration::from_secs(30), "{usage:?}");
    let backlog: Packed<Transaction> = stage.history.transactions.iter().collect();
    let true_rate = backlog.bytes().len() as u64 / (SLOT.as_secs() * usage.entries as u64);
    assert!(drain_rate.abs_diff(true_rate) < true_rate / 2, "{drain_rate} was foretold, {true_rate} seen");
}

#[test]
fn transactions_that_an_archive_has_damaged_never_reach_the_ledger() {
    let history = History::new(traffic(2, 6000), repeat(3000));
    let mut damaged = history.clone();
    damaged.transactions[5] = bulky_traffic(1).remove(0);
    let mut stage = Stage::new(1, Rc::new(history));
    stage.start_poster(0);
    let (sound, damaged) = (node(Role::Archive, 2), Rc::new(damaged));
    stage.world.set_paused(sound, true);
    (0..2).for_each(|index| stage.start_archive_as(index, archives_key(), damaged.clone()));
    stage.run_for(SLOT);
    assert!(stage.world.report(node(Role::Archive, 0)).unwrap().metric("body_mismatches_total") > 0);
    stage.world.set_paused(sound, false);
    assert_settles(&mut stage, "two archives of three are damaged");
}

/// Transactions that each install a module of 64 KB.
fn huge_modules(count: u32) -> Vec<Transaction> {
    let check = format!("(func (export \"check\") (param {}) (result i64) i64.const 0)", "i64 ".repeat(7));
    let wasm =
        wat::parse_str(format!("(module (memory 1) (data \"{}\") {check})", "x".repeat(64_000))).unwrap();
    let module = Box::new(Module::new(wasm.into()));
    let install = |rule| Operation::InstallRule { rule: RuleId(rule), module: module.clone() };
    (1..=count).map(|rule| Transaction { by: BrokerId::VENUE, operation: install(rule) }).collect()
}

#[test]
fn a_batch_of_huge_modules_is_posted_without_being_held_whole() {
    let mut stage = Stage::new(1, Rc::new(History::new(huge_modules(640), [640])));
    stage.start_poster(0);
    stage.run_for(SLOT * 5);
    stage.start_archives();
    stage.run_for(SLOT);
    let held = stage.world.report(node(Role::Archive, 0)).unwrap().metric("stream_window_bytes");
    assert!(held < 34_000_000, "{held} bytes of a batch of 41,000,000 are held");
    // Modules are posted as they are, so 41 MB of them take 157 entries.
    let slots_to_drain = 41_000_000 / stage.shared.borrow().settled.drain_bytes_per_second / SLOT.as_secs();
    assert!((150..165).contains(&slots_to_drain), "{slots_to_drain} slots were foretold");
    assert_settles(&mut stage, "huge modules");
}

#[test]
fn a_backlog_is_not_published_from_a_history_that_was_restored_and_has_forked() {
    let (transactions, sizes) = (bulky_traffic(90_000), [60_000, 1000, 1000, 1000]);
    let history = Rc::new(History::new(transactions.clone(), sizes));
    let forked = Rc::new(History::new([&transactions[..61_000], &transactions[70_000..]].concat(), sizes));
    for poster_restarts in [true, false] {
        let mut stage = Stage::new(1, history.clone());
        stage.start_poster(0);
        stage.run_for(SLOT * 3 / 2);
        let restore = |stage: &mut Stage, history: &Rc<History>| {
            (0..3).for_each(|index| stage.start_archive_as(index, archives_key(), history.clone()))
        };
        restore(&mut stage, &forked);
        if poster_restarts {
            stage.start_poster(0);
        }
        let tip = stage.chain().head().tip();
        stage.run_for(SLOT * 12);
        assert_eq!(stage.chain().head().tip(), tip, "a venue that has forked posts nothing");
        assert_eq!(stage.shared.borrow().settled.finalized.0, 0);
        assert!(!stage.world.report(node(Role::Poster, 0)).unwrap().is_ready());
        restore(&mut stage, &history);
        assert_settles(&mut stage, "the true history is back");
    }
}

#[test]
fn a_batch_whose_body_is_withheld_is_never_final_and_the_audit_warns_of_it() {
    let mut stage = Stage::new(1, Rc::new(History::new(traffic(3, 300), repeat(100))));
    stage.shared.borrow_mut().withholds_bodies = true;
    stage.start_poster(0);
    let first = BatchNumber(1);
    let look = |stage: &Stage| {
        let anchored = stage.chain().anchored_header(first).unwrap().unwrap();
        (anchored.is_published, anchored.is_final, audit(&mut *stage.chain()).unwrap().0.withheld_batch)
    };
    stage.run_for(SLOT * 6);
    assert_eq!(look(&stage), (false, false, None));
    stage.run_for(SLOT * 10);
    assert_eq!(look(&stage), (false, false, Some(first)));
    stage.shared.borrow_mut().withholds_bodies = false;
    assert_settles(&mut stage, "the body came at last");
    assert_eq!(look(&stage), (true, true, None));
}

#[test]
fn a_long_backlog_that_fills_the_ledger_is_not_taken_for_withholding() {
    let mut stage = Stage::new(1, Rc::new(History::new(huge_modules(100), [100])));
    stage.start_poster(0);
    stage.run_for(SLOT * 20);
    assert_eq!(stage.shared.borrow().settled.certified.0, 0);
    assert_eq!(stage.chain().withheld().unwrap(), None);
}

#[test]
fn history_is_released_only_as_far_as_no_rewrite_can_need_it() {
    let mut stage = Stage::new(1, Rc::new(History::new(traffic(4, 3000), repeat(50))));
    // Every batch is a segment, so that nothing but finality holds the release back.
    stage.segment_bytes = Some(1);
    stage.start_poster(0);
    for _ in 0..40 {
        stage.run_for(SLOT / 4);
        let final_height = stage.chain().head().finalized.height;
        let last_final = stage.chain().watermarks_at(final_height).unwrap().published.seq;
        assert!(stage.shared.borrow().settled.released <= last_final);
    }
    assert!(stage.shared.borrow().settled.released.0 > 1000);
}
