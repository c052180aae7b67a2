//! A batch is checked by the hash in its header, long before the ledger has room for its body.

use std::{io, iter::repeat, num::NonZero, rc::Rc, time::Duration};

use bytes::Bytes;
use keelhaul_audit::{
    Audit, BODY_WAIT_MAX, BodySource, BodySources, Defect, Error, Executed, InvalidBatch, LedgerSource,
    Referee, Summary, speculator,
};
use keelhaul_base_ledger::Chain;
use keelhaul_clearing::{Packed, Transaction};
use keelhaul_disk::SimulatedDisk;
use keelhaul_engine::{Speculator, Workers};
use keelhaul_ledger_format::{BodyEncoder, CodecSegment, Frame, Notice, Payload, Signed, compose};
use keelhaul_protocol::{
    Message, Report, Role,
    ledger::{Author, Rewrite},
    log::LogMessage,
    settlement::{BatchNumber, Header},
};
use keelhaul_sim_world::{Delivery, NetworkConditions};
use keelhaul_workload::{Params, Workload};

use crate::{
    faults::bulky_traffic,
    forgeries::{HALT_KEY, challenge},
    snapshots::store_of,
    stage::{History, SLOT, Stage, StandIn, archives_key, node},
    traffic,
};

fn history(seed: u64) -> History {
    History::new(traffic(seed, 2000), repeat(200))
}

/// Changes one header, and has the later ones follow from it.
fn forged(mut history: History, batch: usize, forge: impl FnOnce(&mut Header)) -> History {
    forge(&mut history.headers[batch - 1]);
    for place in batch..history.headers.len() {
        let before = history.headers[place - 1];
        (history.headers[place].parent, history.headers[place].previous_root) = (before.hash(), before.root);
    }
    history
}

fn body_of(history: &History, header: &Header) -> Bytes {
    let transactions = &history.transactions[header.first.0 as usize - 1..header.last.0 as usize];
    Packed::<Transaction>::from_iter(transactions).bytes().clone()
}

fn source(
    serve: impl Fn(&Header) -> io::Result<Bytes> + Send + Sync + 'static,
) -> (String, Box<dyn BodySource>) {
    ("a source".to_owned(), Box::new(move |header: &Header| serve(header).map(Some)))
}

fn true_source(history: &History) -> (String, Box<dyn BodySource>) {
    let history = history.clone();
    source(move |header| Ok(body_of(&history, header)))
}

fn keyed_chain() -> Chain {
    let mut chain = Chain::default();
    let key = Notice::Key { key: archives_key().public(), has_unsigned_past: false };
    chain.post(Author::Archive, key.encode(), 0).unwrap();
    chain.tick();
    chain
}

/// Has an entry with these headers and no body included, but not yet final.
fn anchor(chain: &mut Chain, headers: &[Header]) {
    anchor_with(chain, headers, |_| {});
}

fn anchor_with(chain: &mut Chain, headers: &[Header], change: impl FnOnce(&mut Payload)) {
    let tip = chain.standing().unwrap().tip.watermarks;
    let mut payload = compose(&tip, headers, &BodyEncoder::new(CodecSegment::default())).unwrap();
    change(&mut payload);
    payload.watermarks.cursor = tip.cursor.past(&payload.body);
    chain
        .append(Signed::batches(Default::default(), payload).sign(&archives_key(), Chain::head(chain).tip()))
        .unwrap();
    (0..2).for_each(|_| chain.tick());
}

fn finalize(chain: &mut Chain) {
    (0..2).for_each(|_| chain.tick());
}

fn finish(mut audit: Audit) -> Result<(Summary, Vec<Executed>), Error> {
    let executed = std::iter::from_fn(|| audit.step().transpose()).collect::<Result<_, _>>()?;
    Ok((audit.summary(), executed))
}

fn audit_with(chain: &mut Chain, sources: impl Into<BodySources>) -> Result<Summary, Error> {
    Ok(finish(Audit::start(chain)?.with_bodies(sources.into()))?.0)
}

fn start_referee(stage: &mut Stage, disk: &SimulatedDisk) {
    let (id, workers) = (node(Role::Referee, 0), Workers::simulated(NonZero::new(3).unwrap(), 1));
    let referee = Referee::new(id, &stage.topology, HALT_KEY, Box::new(disk.clone()));
    stage.world.start(id, referee.with_speculator(Some(Speculator::new(workers))));
    stage.world.set_network_conditions(NetworkConditions::LOSSY);
}

/// Archives that only serve bodies, and a referee.
fn refereed(history: &History) -> Stage {
    let mut stage = Stage::new(1, Rc::new(history.clone()));
    *stage.chain() = keyed_chain();
    start_referee(&mut stage, &SimulatedDisk::new());
    stage
}

fn serve(stage: &mut Stage, archive: u16, history: &History) {
    let stand_in = StandIn { shared: stage.shared.clone(), history: Rc::new(history.clone()) };
    stage.world.start(node(Role::Archive, archive), stand_in);
}

fn report(stage: &Stage) -> Report {
    stage.world.report(node(Role::Referee, 0)).unwrap()
}

#[test]
fn an_audit_with_bodies_checks_all_that_is_anchored_wherever_the_backlog_stands() {
    let history = History::new(bulky_traffic(40_000), repeat(9000)).with_annexes_from(1);
    let mut stage = Stage::signed(1, Rc::new(history.clone()), None);
    let (mut published, last) = (Vec::new(), *history.headers.last().unwrap());
    assert!(stage.run_until(SLOT * 5, |stage| stage.shared.borrow().settled.anchored == last.last));
    while published.last() != Some(&last.last.0) {
        let summary = audit_with(&mut stage.chain(), [true_source(&history)]).unwrap();
        assert_eq!((summary.checked_transactions, &summary.checked_root), (40_000, &hex::encode(last.root)));
        let alone = audit_with(&mut stage.chain(), []).unwrap();
        assert_eq!((summary.transactions, summary.root), (alone.checked_transactions, alone.root));
        published.push(summary.transactions);
        stage.run_for(SLOT);
    }
    published.dedup();
    assert!(published[0] == 0 && published.len() > 2, "the backlog drained as {published:?}");
}

#[test]
fn a_false_body_proves_nothing_and_one_true_source_is_enough() {
    let (history, mut chain) = (history(1), keyed_chain());
    anchor(&mut chain, &history.headers);
    let bad = || [true_source(&self::history(2)), source(|_| Err(io::Error::other("it is down")))];
    let Err(Error::Unchecked(reason)) = audit_with(&mut chain, bad()) else {
        panic!("it was believed or blamed")
    };
    assert!(reason.contains("hash") && reason.contains("it is down"), "{reason}");
    let all = Vec::from_iter(bad().into_iter().chain([true_source(&history)]));
    assert_eq!(audit_with(&mut chain, all).unwrap().checked_batches, 10);
}

#[test]
fn a_header_that_commits_to_anything_but_its_transactions_is_wrong() {
    let honest = history(3);
    let whole = body_of(&honest, &honest.headers[3]);
    for bytes in [whole.slice(..whole.len() - 1), [&whole[..], &[0]].concat().into(), Bytes::new()] {
        let history =
            forged(honest.clone(), 4, |header| header.transactions_hash = blake3::hash(&bytes).into());
        let mut chain = keyed_chain();
        anchor(&mut chain, &history.headers);
        let found = audit_with(&mut chain, [true_source(&history), source(move |_| Ok(bytes.clone()))]);
        let invalid = InvalidBatch { batch: BatchNumber(4), defect: Defect::Undecodable };
        assert!(matches!(found, Err(Error::Wrong(found)) if found == invalid), "{found:?}");
    }
}

#[test]
fn running_rules_ahead_changes_no_result_and_no_root() {
    let of_workload = |name| {
        let workload = Workload::new(Params::named(name, 2000, 5));
        Vec::from_iter(workload.setup().chain(workload.traffic().take(600)))
    };
    let cases = (20..26).map(|seed| traffic(seed, 6000)).chain(["national", "chain"].map(of_workload));
    for (case, transactions) in cases.enumerate() {
        let (history, mut chain) =
            (History::new(transactions, [70, 1, 5000].into_iter().chain(repeat(300))), keyed_chain());
        anchor(&mut chain, &history.headers);
        let [plain, ahead] = [1, 3].map(|threads| {
            let audit = Audit::start(&mut chain).unwrap().with_bodies([true_source(&history)].into());
            finish(audit.with_speculator(speculator(NonZero::new(threads)).unwrap())).unwrap()
        });
        assert!(plain == ahead && plain.1.len() == history.transactions.len(), "case {case}");
    }
}

#[test]
fn an_audit_starts_from_a_snapshot_or_a_file_that_is_deep_in_the_backlog() {
    let (history, mut chain, folder) = (history(4), keyed_chain(), tempfile::tempdir().unwrap());
    let (sources, path) = (BodySources::from([true_source(&history)]), folder.path().join("state"));
    anchor(&mut chain, &history.headers[..7]);
    let mut audit = Audit::start(&mut chain).unwrap().with_bodies(sources.clone());
    while audit.step().unwrap().is_some() {}
    audit.save(&path).unwrap();

    let mut rewritten = chain.clone();
    rewritten.rewrite(Rewrite { depth: 1, replace: true }).unwrap();
    anchor(&mut rewritten, &forged(history.clone(), 6, |header| header.root[0] ^= 1).headers);
    finalize(&mut rewritten);
    let resumed = finish(Audit::resume(&mut rewritten, &path).unwrap().with_bodies(sources.clone()));
    assert!(matches!(resumed, Err(Error::Replaced(BatchNumber(6)))));

    anchor(&mut chain, &history.headers[7..]);
    let resumed = finish(Audit::resume(&mut chain, &path).unwrap().with_bodies(sources.clone())).unwrap();
    assert_eq!((resumed.0.checked_batches, resumed.1.len()), (10, 600));
    // The header of batch 9 is not final.
    let near = Audit::start_near_anchored(&mut chain, &store_of(&history, [5, 9]), None).unwrap();
    let (summary, executed) = finish(near.with_bodies(sources)).unwrap();
    assert_eq!((summary.first_batch, summary.checked_batches, executed.len()), (6, 10, 1000));
}

#[test]
fn a_false_root_deep_in_a_backlog_halts_the_venue_unasked_within_a_minute_of_its_seal() {
    const WRONG: usize = 45;
    let history = History::new(bulky_traffic(150_000), repeat(3000));
    let history = forged(history, WRONG, |header| header.root[0] ^= 1).with_annexes_from(1);
    let (mut stage, disk) = (Stage::signed(1, Rc::new(history), None), SimulatedDisk::new());
    let halted = Rc::new(std::cell::Cell::new(None));
    let seen = halted.clone();
    stage.world.set_filter(move |_, _, message| {
        if let Message::Log(LogMessage::ProposeHalt(order)) = message {
            seen.set(Some(order.batch));
        }
        Delivery::Pass
    });
    start_referee(&mut stage, &disk);
    assert!(stage.run_until(SLOT * 10, |stage| stage.shared.borrow().sealed == WRONG));
    disk.lose_power(1);
    start_referee(&mut stage, &disk);
    stage.start_poster(0);
    assert!(stage.run_until(Duration::from_secs(60), |_| halted.get().is_some()));
    assert_eq!(halted.get(), Some(BatchNumber(WRONG as u64)));
    let published = stage.chain().standing().unwrap().tip.watermarks.published.batch;
    assert!(published.0 < WRONG as u64 - 1, "batch {} is published, so there was no backlog", published.0);
    assert_eq!(challenge(&mut stage, WRONG as u64 - 1).wrong, None);
}

#[test]
fn the_referee_passes_over_an_archive_that_lies_and_raises_an_alarm_while_nobody_serves() {
    let history = history(5);
    let mut stage = refereed(&history);
    (0..2).for_each(|archive| serve(&mut stage, archive, &self::history(6)));
    stage.world.kill(node(Role::Archive, 2));
    anchor(&mut stage.chain(), &history.headers);
    stage.chain().post(Author::Public, Notice::Challenge(BatchNumber(10)).encode(), 0).unwrap();
    stage.run_for(BODY_WAIT_MAX - SLOT);
    assert!(report(&stage).is_ready() && report(&stage).metric("false_bodies_total") > 0);
    stage.run_for(SLOT * 2);
    assert!(
        report(&stage).not_ready.unwrap().contains("nobody has served")
            && report(&stage).metric("unserved_batch") > 0
    );
    assert_eq!(stage.chain().verdict(BatchNumber(10)).unwrap(), None);

    serve(&mut stage, 2, &history);
    assert_eq!(challenge(&mut stage, 10).wrong, None);
    assert!(report(&stage).is_ready() && report(&stage).metric("checked_seq") == 2000);
}

#[test]
fn only_the_header_that_becomes_final_is_judged() {
    let honest = history(7);
    let wrong = forged(honest.clone(), 8, |header| header.root[0] ^= 1);
    for (first, second, verdict) in [(&honest, &wrong, Some(BatchNumber(8))), (&wrong, &honest, None)] {
        let mut stage = refereed(&honest);
        anchor(&mut stage.chain(), &first.headers[..4]);
        stage.run_for(SLOT * 3);
        stage.chain().post(Author::Public, Notice::Challenge(BatchNumber(8)).encode(), 0).unwrap();
        anchor(&mut stage.chain(), &first.headers[4..]);
        stage.run_for(SLOT * 3 / 2);
        assert!(report(&stage).metric("verified_batch") >= 7, "it does not wait for finality");
        assert_eq!(stage.chain().verdict(BatchNumber(8)).unwrap(), None);
        assert_eq!(stage.chain().rewrite(Rewrite { depth: 1, replace: false }), Ok(1));
        anchor(&mut stage.chain(), &second.headers[4..]);
        assert_eq!(challenge(&mut stage, 8).wrong, verdict);
    }
}

/// A stage whose referee has cleared batch 1 by its body, after which the ledger gets this block in that body's place.
fn with_published_block(block: &[u8]) -> Stage {
    let history = history(8);
    let mut stage = refereed(&history);
    anchor(&mut stage.chain(), &history.headers[..9]);
    assert_eq!(challenge(&mut stage, 1).wrong, None);
    anchor_with(&mut stage.chain(), &history.headers[9..], |payload| {
        let mut body = Vec::new();
        Frame { opens_segment: true, is_annex: false, block }.write(&mut body);
        payload.body = body.into();
    });
    stage.run_for(SLOT * 4);
    stage
}

#[test]
fn the_ledgers_own_copy_is_still_checked_when_it_is_published() {
    let stage = with_published_block(&keelhaul_codec::Encoder::new().encode(&traffic(9, 200)));
    assert_eq!(stage.chain().verdict(BatchNumber(1)).unwrap().unwrap().wrong, Some(BatchNumber(1)));
}

#[test]
fn a_false_body_far_behind_the_checkpoint_is_read_again_without_giving_that_up() {
    let history = history(8);
    let mut stage = refereed(&history);
    anchor(&mut stage.chain(), &history.headers[..9]);
    stage.run_for(SLOT * 4);
    anchor_with(&mut stage.chain(), &history.headers[9..], |payload| {
        payload.body = Bytes::from_static(b"\x08junk");
    });
    assert!(stage.run_until(SLOT * 3, |stage| {
        assert!(report(stage).metric("verified_batch") > 1);
        stage.chain().verdict(BatchNumber(1)).unwrap().is_some_and(|verdict| verdict.halt.is_some())
    }));
}

#[test]
fn a_format_that_the_referee_does_not_know_is_an_alarm_and_no_verdict() {
    let mut stage = with_published_block(&[keelhaul_codec::VERSION + 1, 0, 0]);
    assert_eq!([1, 2].map(|batch| challenge(&mut stage, batch).wrong), [None; 2]);
    assert!(report(&stage).not_ready.unwrap().contains("cannot check batch 1"));
}
