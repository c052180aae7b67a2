//! Wrong batches that reach the base ledger under load, the halt that follows, and its lifting.

use keelhaul_audit::{Audit, Defect, Judgement, LedgerSource, Review};
use keelhaul_disk::{Disk, SimulatedDisk};
use keelhaul_ledger_format::{BodyEncoder, Claim, Payload, Signed, SigningKey, Verdict, Watermarks, compose};
use keelhaul_protocol::{
    Message,
    archive::ArchiveMessage,
    ledger::{Append, LedgerEntry, LedgerMessage, Reply as LedgerReply, Response},
    log::LogMessage,
    recoveries::Loss,
    settlement::Header,
    speculation::{SpeculationMessage, Trace},
};
use keelhaul_recovery::{BaseLedger, Corrected, Recovered, Report, StoppedLedger};
use keelhaul_replicated_log::StoppedLog;
use keelhaul_sim_world::Delivery;

use super::*;

impl Run {
    /// A venue that has traded for a while, and goes on trading.
    fn trading(seed: u64) -> Result<Self, Violation> {
        Self::begin_trading(Self::new(seed))
    }

    fn begin_trading(mut run: Self) -> Result<Self, Violation> {
        let scenario = &mut run.cluster.scenario;
        (scenario.topology.slot, scenario.request_gap) =
            (Duration::from_millis(300), Duration::from_millis(50));
        (scenario.gateway, scenario.ledger.rewrite_one_in, scenario.resolver.speculation_cost_min) =
            Default::default();
        run.store_faults.end(&run.cluster.store);
        run.clock_faults.end();
        run.await_health()?;
        run.pass(Duration::from_secs(4))?;
        Ok(run)
    }

    /// Trades for a while in which some messages are altered on their way.
    fn tamper(&mut self, alter: impl Fn(&mut Message) -> bool + 'static) -> Result<(), Violation> {
        self.give_cause();
        let forged = Rc::new(RefCell::new(Vec::new()));
        let outbox = forged.clone();
        self.cluster.world.set_filter(move |from, to, message| {
            // The forgeries themselves are sent while it is borrowed.
            let (Ok(mut outbox), mut message) = (outbox.try_borrow_mut(), message.clone()) else {
                return Delivery::Pass;
            };
            if !alter(&mut message) {
                return Delivery::Pass;
            }
            outbox.push((from, to, message));
            Delivery::Drop
        });
        for _ in 0..1_000 {
            self.pass(STEP)?;
            forged.borrow_mut().drain(..).for_each(|(from, to, it)| self.cluster.world.send(from, to, it));
        }
        self.cluster.world.set_filter(|_, _, _| Delivery::Pass);
        Ok(())
    }

    /// Signs and appends the archives' next entry, as `forge` leaves it. That is given the watermarks before it too.
    fn forge_entry(&mut self, forge: impl FnOnce(&mut Payload, Watermarks)) -> Result<(), Violation> {
        let offered = Rc::new(RefCell::new(None));
        let latest = offered.clone();
        self.cluster.world.set_filter(move |_, _, message| {
            let Message::Ledger(LedgerMessage::Request { request: Request::Append(append), .. }) = message
            else {
                return Delivery::Pass;
            };
            latest.replace(Some(append.clone()));
            Delivery::Drop
        });
        self.pass(Duration::from_secs(2))?;
        let Append { height, parent, payload } = offered.take().expect("an archive has offered an entry");
        let (standing, key) =
            (self.cluster.standing().unwrap(), self.cluster.published_key().unwrap().unwrap());
        let entry = LedgerEntry { height, parent, slot: standing.head.slot, author: Author::Venue, payload };
        let mut payload = Claim::of(&entry, Some(&key)).into_payload().unwrap();
        forge(&mut payload, standing.tip.watermarks);
        let signing_key = SigningKey::derive(&[0; 32]).under(&key);
        let append =
            Signed::batches(standing.tip.generation, payload).sign(&signing_key, standing.head.tip());
        self.give_cause();
        assert!(matches!(self.cluster.ask(Request::Append(append)).unwrap().reply, LedgerReply::Accepted(_)));
        self.cluster.world.set_filter(|_, _, _| Delivery::Pass);
        Ok(())
    }

    /// Waits until an audit finds a wrong batch, and a challenge of it has halted the venue.
    fn halt(&mut self) -> Result<BatchNumber, Violation> {
        let mut wrong = None;
        self.wait(|run| {
            let mut audit = Audit::start(&mut run.cluster).unwrap();
            let end = std::iter::from_fn(|| audit.step().transpose()).find_map(Result::err);
            let Some(keelhaul_audit::Error::Wrong(invalid)) = end else {
                return Some(format!("the audit gives {end:?}"));
            };
            wrong = Some(invalid.batch);
            None
        })?;
        self.post(Author::Public, Notice::Challenge(wrong.unwrap()));
        self.await_halt().map(|()| wrong.unwrap())
    }

    fn give_cause(&mut self) {
        self.clients.record.halts.push(self.cluster.world.now()..Duration::MAX);
    }

    fn post(&mut self, author: Author, notice: Notice) {
        let replica = self.cluster.of(Role::Ledger)[0];
        self.cluster.ask_ledger(replica, author, Request::Post { body: notice.encode(), stamp: 0 });
    }

    fn await_halt(&mut self) -> Result<(), Violation> {
        self.wait(|run| {
            let overview = run.cluster.call_and_wait(Call::Overview).map(Reply::unwrap_overview);
            (!overview.is_ok_and(|it| it.progress.halted.is_some())).then(|| "it is not halted".into())
        })?;
        self.pass(Duration::from_secs(2))
    }

    fn stop_venue(&mut self) -> Result<(), Violation> {
        let venue = Vec::from_iter(self.cluster.nodes().into_iter().filter(|id| id.role != Role::Ledger));
        self.nemesis.keep_down(&venue, &mut self.cluster);
        self.pass(Duration::from_secs(3))
    }

    fn recover_with(
        &mut self,
        has_disks: bool,
        corrects: bool,
        disowned: Option<BatchNumber>,
    ) -> Result<(Recovered, Report), String> {
        let disks = [Role::Sequencer, Role::Archive].map(|role| self.cluster.of(role)).concat();
        self.with_sources(if has_disks { &disks } else { &[] }, |sources| {
            (sources.assurances.corrects, sources.assurances.disowned) = (corrects, disowned);
            let rehearsal = keelhaul_recovery::rehearse(sources);
            keelhaul_recovery::recover(sources, rehearsal).map_err(|error| format!("{error:#}"))
        })
    }

    fn go_on(&mut self, (recovered, report): (Recovered, Report)) -> Corrected {
        self.cluster.generation = recovered.generation;
        self.clients
            .record
            .halts
            .iter_mut()
            .for_each(|halt| halt.end = halt.end.min(self.cluster.world.now()));
        self.start_anew(recovered);
        report.kept.unwrap().correction.unwrap_or_default()
    }

    fn correct(&mut self, has_disks: bool) -> Result<Corrected, Violation> {
        self.stop_venue()?;
        let recovery = self.recover_with(has_disks, true, None).unwrap();
        Ok(self.go_on(recovery))
    }

    /// Trades again, holds all that clients were ever told to the log and the chain, and judges the corrections.
    fn conclude(&mut self) -> Result<Vec<Judgement>, Violation> {
        self.heal()?;
        self.check()?;
        Ok(self.judge())
    }

    fn judge(&mut self) -> Vec<Judgement> {
        let checked = self.cluster.standing().unwrap().finalized.watermarks.published.batch;
        Review::of_all(&mut self.cluster).unwrap().iter().map(|review| review.judge(checked)).collect()
    }
}

fn false_root(payload: &mut Payload, _: Watermarks) {
    let header = payload.headers.last_mut().unwrap();
    header.root[0] ^= 1;
    payload.watermarks.header_hash = header.hash();
}

fn false_body(payload: &mut Payload, before: Watermarks) {
    let half = payload.body.len() / 2;
    payload.body =
        payload.body.iter().enumerate().map(|(place, &byte)| if place < half { byte } else { 0 }).collect();
    payload.watermarks.cursor = before.cursor.past(&payload.body);
}

fn gap(payload: &mut Payload, _: Watermarks) {
    payload.headers.remove(0);
}

fn is_founded(judgement: &Judgement) -> bool {
    matches!(judgement, Judgement::Founded(_))
}

#[test]
fn a_false_root_a_false_body_and_a_gap_are_corrected_in_turn_and_nothing_that_was_acknowledged_changes()
-> Result<(), Violation> {
    for seed in 0..3 {
        let (mut run, mut forgeries) = (Run::trading(seed)?, [false_root, false_body, gap]);
        forgeries.rotate_left(seed as usize);
        for forgery in forgeries {
            run.forge_entry(forgery)?;
            let wrong = run.halt()?;
            let corrected = run.correct(true)?;
            assert_eq!((corrected.wrong.unwrap().batch, corrected.results_change_from), (wrong.0, None));
            assert!(run.cluster.keys.secrets.is_empty(), "the keys were voided");
            run.heal()?;
            run.wait(|run| {
                let verdict = run.cluster.verdict(wrong).unwrap();
                verdict
                    .as_ref()
                    .is_none_or(|it| it.wrong.is_some())
                    .then(|| format!("the verdict is {verdict:?}"))
            })?;
            run.is_trading = true;
        }
        let judgements = run.conclude()?;
        assert!(judgements.len() == 3 && judgements.iter().all(is_founded), "{judgements:?}");
    }
    Ok(())
}

fn false_hashes(after: BatchNumber) -> impl Fn(&mut Message) -> bool {
    move |message| match message {
        Message::Archive(ArchiveMessage::Roots(roots)) if roots.batch > after => {
            roots.catalog[0] ^= 1;
            true
        }
        _ => false,
    }
}

#[test]
fn roots_from_executors_that_lie_are_corrected_though_the_first_run_is_interrupted() -> Result<(), Violation>
{
    let mut run = Run::trading(0)?;
    let anchored = run.cluster.standing().unwrap().tip.watermarks.anchored.batch;
    run.tamper(false_hashes(BatchNumber(anchored.0 + 8)))?;
    let wrong = run.halt()?;
    run.stop_venue()?;
    // Its note is posted, but its generation never counts.
    let (interrupted, _) = run.recover_with(true, true, None).unwrap();
    run.cluster.store.delete(&format!("generations/{}", interrupted.generation)).unwrap();
    assert!(run.recover_with(true, false, None).is_err_and(|refusal| refusal.contains("--correct")));
    assert_eq!(run.correct(true)?.results_change_from, None);
    let [Judgement::Founded(found)] = run.conclude()?[..] else { panic!("{:?}", run.judge()) };
    assert_eq!((found.batch, found.defect), (wrong, Defect::Root));
    Ok(())
}

#[test]
fn false_roots_in_the_venues_own_backup_are_corrected_though_no_verdict_names_them() -> Result<(), Violation>
{
    let mut run = Run::trading(0)?;
    run.nemesis.keep_down(&run.cluster.of(Role::Referee), &mut run.cluster);
    let sound = BatchNumber(run.cluster.standing().unwrap().tip.watermarks.anchored.batch.0 + 8);
    run.tamper(false_hashes(sound))?;
    run.stop_venue()?;
    let refusal = run.recover_with(true, false, None).unwrap_err();
    assert!(refusal.contains("give --correct"), "{refusal}");
    let wrong = run.correct(true)?.wrong.unwrap().batch;
    let [Judgement::Founded(found)] = run.conclude()?[..] else { panic!("{:?}", run.judge()) };
    assert_eq!((found.batch.0, found.defect), (wrong, Defect::Root));
    Ok(())
}

/// An empty base ledger outside the simulation, beside which a recovery's waits take no time.
struct NewLedger(StoppedLedger, Duration);

impl LedgerSource for NewLedger {
    fn ask(&mut self, request: Request) -> Result<Response, keelhaul_audit::Error> {
        self.0.ask(request)
    }
}

impl BaseLedger for NewLedger {
    fn pause(&mut self, duration: Duration) -> Duration {
        self.0.pause(duration.min(Duration::from_millis(100)));
        self.1 += duration;
        self.1
    }
}

/// Recovers a venue that has only its store left, and gives the report.
fn recover_onto_new_ledger(run: &mut Run, corrects: bool) -> Result<Report, String> {
    let topology = run.cluster.scenario.topology.clone();
    let disks = Vec::from_iter(topology.of(Role::Ledger).map(|id| (id, SimulatedDisk::new().share())));
    disks.iter().for_each(|(_, disk)| StoppedLog::bootstrap(disk.share()).unwrap());
    let ledger = StoppedLedger::open_to_write(&topology, disks, std::time::Instant::now()).unwrap();
    run.with_sources(&[], |sources| {
        sources.ledger = Box::leak(Box::new(NewLedger(ledger, Duration::ZERO)));
        (sources.assurances.has_lost_ledger, sources.assurances.corrects) = (true, corrects);
        let rehearsal = keelhaul_recovery::rehearse(sources);
        keelhaul_recovery::recover(sources, rehearsal).map(|it| it.1).map_err(|error| format!("{error:#}"))
    })
}

#[test]
fn a_venue_that_false_roots_have_halted_is_corrected_onto_a_new_ledger() -> Result<(), Violation> {
    let mut run = Run::trading(0)?;
    let anchored = run.cluster.standing().unwrap().tip.watermarks.anchored.batch;
    run.tamper(false_hashes(BatchNumber(anchored.0 + 8)))?;
    // A later snapshot with a true root would let the recovery begin past the false ones, and only keep the halt.
    run.stop_roles(|role| role == Role::Executor)?;
    let wrong = run.halt()?;
    run.stop_venue()?;
    let refusal = recover_onto_new_ledger(&mut run, false).unwrap_err();
    assert!(refusal.contains("give --correct"), "{refusal}");
    let report = recover_onto_new_ledger(&mut run, true).unwrap();
    let kept = report.kept.unwrap();
    assert_eq!((report.halted_at, kept.correction.unwrap().wrong.unwrap().batch), (None, wrong.0));

    let again = recover_onto_new_ledger(&mut run, false).unwrap();
    assert_eq!((again.halted_at, again.kept.unwrap().root), (None, kept.root));
    Ok(())
}

#[test]
fn wrong_results_are_found_and_listed_though_the_verdict_is_lost_with_the_ledger() -> Result<(), Violation> {
    let mut run = Run::trading(0)?;
    run.nemesis.keep_down(&run.cluster.of(Role::Resolver)[1..], &mut run.cluster);
    run.tamper(false_verdicts)?;
    let wrong = run.halt()?;
    run.stop_venue()?;
    let report = recover_onto_new_ledger(&mut run, true).unwrap();
    let corrected = report.kept.unwrap().correction.unwrap();
    assert_eq!((report.halted_at, corrected.wrong.unwrap().batch), (None, wrong.0));
    assert!(!corrected.changed_results.is_empty());
    Ok(())
}

#[test]
fn a_halt_whose_verdict_is_lost_with_the_ledger_is_reported_until_it_is_lifted() -> Result<(), Violation> {
    let mut run = Run::trading(0)?;
    run.forge_entry(false_root)?;
    let wrong = run.halt()?;
    run.stop_venue()?;
    for (corrects, halted_at) in [(false, Some(wrong.0)), (true, None), (false, None)] {
        assert_eq!(recover_onto_new_ledger(&mut run, corrects).unwrap().halted_at, halted_at);
    }
    Ok(())
}

#[test]
fn false_roots_that_mirrors_have_certified_are_corrected_and_certified_again() -> Result<(), Violation> {
    let mut run = Run::new(0);
    run.cluster.scenario.add_mirrors(3, keelhaul_protocol::mirror::Publish::Never);
    let mut run = Run::begin_trading(run)?;
    let anchored = run.cluster.standing().unwrap().tip.watermarks.anchored.batch;
    run.tamper(false_hashes(BatchNumber(anchored.0 + 8)))?;
    run.pass(Duration::from_secs(3))?;
    let certified = run.cluster.standing().unwrap().finalized.watermarks.published.batch;
    run.post(Author::Public, Notice::Challenge(certified));
    run.await_halt()?;
    assert!(run.correct(true)?.wrong.is_some());
    run.heal()?;
    let end = run.await_finality()?;
    run.wait(|run| (run.highest("checked_seq") < end.0).then(|| "the referee lags".into()))?;
    assert!(matches!(run.judge()[..], [Judgement::Founded(_)]));
    Ok(())
}

fn false_verdicts(message: &mut Message) -> bool {
    let Message::Speculation(SpeculationMessage::Traces(sent)) = message else { return false };
    let lie = |trace: Trace| Trace { verdict: keelhaul_rules::Verdict::Denied(-1), ..trace };
    sent.traces =
        sent.traces.iter().map(|trace| if trace.seq.0 % 3 == 0 { lie(trace) } else { trace }).collect();
    true
}

#[test]
fn results_from_executors_that_lie_are_listed_and_replaced_in_the_log_the_tables_and_the_chain()
-> Result<(), Violation> {
    for has_disks in [true, false] {
        let mut run = Run::trading(0)?;
        // Another resolver might run the rule itself, and so come to other results.
        run.nemesis.keep_down(&run.cluster.of(Role::Resolver)[1..], &mut run.cluster);
        run.tamper(false_verdicts)?;
        run.halt()?;
        let Corrected { changed_results, results_change_from, .. } = run.correct(has_disks)?;
        let told = run.cluster.keys.recoveries.0.last().unwrap();
        assert!(told.loss > Loss::Nothing && told.kept_through + 1 == changed_results[0].seq, "{told:?}");
        assert_eq!(results_change_from, Some(changed_results[0].seq));

        // With the list, the brokers' books agree with all that the venue says from now on.
        let mut mended_count = 0;
        for (seq, outcome) in run.clients.record.submits.iter_mut().flat_map(|it| &mut it.answer).flatten() {
            if let Some(change) = changed_results.iter().find(|change| change.seq == seq.0) {
                assert_eq!(std::mem::replace(outcome, change.now), change.was);
                mended_count += 1;
            }
        }
        assert!(mended_count > 0, "no broker was told a wrong result");
        run.clients.record.reads.retain(|read| read.answer.is_err());
        assert!(matches!(run.conclude()?[..], [Judgement::Founded(_)]));
        let tables = keelhaul_history::Tables::open(&run.cluster.venue_store()).unwrap();
        for change in &changed_results {
            let rows = tables.read(Seq(change.seq), Seq(change.seq)).unwrap();
            let row = rows.iter().flat_map(|it| it.entries()).find(|it| it.seq.0 == change.seq);
            assert_eq!(row.unwrap().outcome, change.now);
        }
    }
    Ok(())
}

#[test]
fn a_mistaken_verdict_is_withdrawn_and_neither_its_order_nor_its_annex_halts_the_venue_again()
-> Result<(), Violation> {
    let mut run = Run::trading(0)?;
    let (batch, reason) = (BatchNumber(3), "a mistake".to_owned());
    let order = crate::cluster::HALT_KEY.sign(batch);
    run.give_cause();
    run.post(
        Author::Referee,
        Notice::Verdict(Verdict { batch, wrong: Some(batch), reason, halt: Some(order), last_good: None }),
    );
    run.await_halt()?;
    assert!(run.correct(true)?.wrong.is_none());
    run.heal()?;
    for sequencer in run.cluster.of(Role::Sequencer) {
        run.cluster.world.send(
            run.cluster.of(Role::Poster)[0],
            sequencer,
            LogMessage::ProposeHalt(order).into(),
        );
    }
    run.pass(Duration::from_secs(1))?;
    run.await_service()?;
    run.await_finality()?;

    run.strike(disaster::Loss::Everything)?;
    for object in run.cluster.store.list("backup").unwrap() {
        run.cluster.store.delete(&object.key).unwrap();
    }
    let recovery = run.recover_with(false, false, None).unwrap();
    run.go_on(recovery);
    assert_eq!(run.conclude()?, []);
    Ok(())
}

#[test]
fn a_batch_that_a_thief_has_signed_is_dropped_only_if_the_operator_disowns_it() -> Result<(), Violation> {
    let (mut run, mut forged) = (Run::trading(0)?, BatchNumber(0));
    run.forge_entry(|payload, before| {
        let header = Header { transactions_hash: [6; 32], ..payload.headers[0] };
        (*payload, forged) = (compose(&before, &[header], &BodyEncoder::default()).unwrap(), header.number);
    })?;
    run.pass(Duration::from_secs(2))?;
    run.stop_venue()?;
    assert!(run.recover_with(true, false, None).is_err());
    let refusal = run.recover_with(true, true, None).unwrap_err();
    assert!(refusal.contains(&format!("--disown {}", forged.0)), "{refusal}");
    let recovery = run.recover_with(true, true, Some(forged)).unwrap();
    run.go_on(recovery);
    assert_eq!(run.conclude()?, [Judgement::Disowning(forged)]);
    Ok(())
}

fn false_charges(message: &mut Message) -> bool {
    let Message::Speculation(SpeculationMessage::Traces(sent)) = message else { return false };
    let lie = |trace: Trace| match trace.verdict {
        keelhaul_rules::Verdict::Charge(charge @ 2..) => {
            Trace { verdict: keelhaul_rules::Verdict::Charge(charge - 1), ..trace }
        }
        _ => trace,
    };
    sent.traces = sent.traces.iter().map(lie).collect();
    true
}

#[test]
fn a_transaction_of_which_only_a_leg_changes_is_listed_and_the_brokers_are_told() -> Result<(), Violation> {
    for has_disks in [true, false] {
        let mut run = Run::trading(0)?;
        run.nemesis.keep_down(&run.cluster.of(Role::Resolver)[1..], &mut run.cluster);
        run.tamper(false_charges)?;
        run.halt()?;
        let first = run.correct(has_disks)?.changed_results[0];
        assert_eq!(first.was, first.now);
        let told = run.cluster.keys.recoveries.0.last().unwrap();
        assert!(told.loss > Loss::Nothing && told.kept_through + 1 == first.seq, "{told:?}");
    }
    Ok(())
}
