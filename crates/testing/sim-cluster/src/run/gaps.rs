//! Recoveries from tables that are damaged or cut short, and what the venue stores and says afterwards.

mod again;
mod clocks;
mod files;
mod forgotten;
mod mirrors;
mod notes;
mod thief;
mod twice;

use keelhaul_clearing::{BrokerId, Notes, json};
use keelhaul_gateway::{Results, Submission};
use keelhaul_protocol::{RequestId, Timestamp, api::Code, log::Reference};
use keelhaul_recovery::{Kept, Recovered, Report};
use keelhaul_replicated_log::operator;
use keelhaul_sequencer::Sequencer;
use keelhaul_store::{Object, Store};

use super::{disaster::Loss, *};

/// Neither a file nor a row group has room for a whole number of such requests.
const REQUEST_SIZE: u64 = 70;

/// A venue to which nothing is sent but by the test, and whose archives prune nothing.
fn quiet_venue() -> Result<Run, Violation> {
    quiet_venue_with(Default::default())
}

fn quiet_venue_with(archive: keelhaul_archive::Settings) -> Result<Run, Violation> {
    quieten(Run::new(0), archive)
}

fn quieten(mut run: Run, archive: keelhaul_archive::Settings) -> Result<Run, Violation> {
    let scenario = &mut run.cluster.scenario;
    scenario.topology.slot = Duration::from_millis(300);
    (scenario.gateway, scenario.sequencer) = Default::default();
    scenario.archive = archive;
    run.store_faults.end(&run.cluster.store);
    run.is_trading = false;
    run.await_health()?;
    Ok(run)
}

impl Run {
    /// Requests with ids, of which no two transactions are alike.
    fn requests(&self, numbers: Range<u64>) -> Vec<Submission> {
        let payment = |amount| {
            let text = format!(r#"{{"op":"transfer","from":1,"to":2,"asset":1,"amount":{amount}}}"#);
            json::parse(text.as_bytes(), Some(BrokerId::VENUE)).unwrap()
        };
        let id = |number: u64| RequestId::new(self.cluster.world.wall_clock().0, number.into());
        let request = |number| Submission {
            key: crate::cluster::venue_key(),
            broker: BrokerId::VENUE,
            reference: Some(Reference::Id(BrokerId::VENUE, id(number))),
            transactions: (1..=REQUEST_SIZE).map(|place| payment(number * REQUEST_SIZE + place)).collect(),
            notes: Notes::NONE,
            wants_legs: false,
        };
        numbers.map(request).collect()
    }

    /// Sends them all at once.
    fn send(&mut self, requests: &[Submission]) -> Vec<Result<Results, Code>> {
        let (gateway, mut replies) = (self.cluster.of(Role::Gateway)[0], Vec::new());
        for (request, call_id) in requests.iter().zip(1..) {
            self.cluster.call(gateway, call_id, Call::Submit(request.clone()));
        }
        while replies.len() < requests.len() {
            self.cluster.world.run_for(STEP);
            replies.extend(self.cluster.take_replies());
        }
        replies.sort_by_key(|&(call_id, _)| call_id);
        let results_of = |reply| match reply {
            Reply::Results(results, _) => results,
            other => panic!("a submit was answered with {other:?}"),
        };
        replies.into_iter().map(|(_, reply)| reply.map(results_of).map_err(|failure| failure.code)).collect()
    }

    fn set_clocks(&mut self, time: u64) {
        let error_ms = time.cast_signed() - self.cluster.world.wall_clock().0.cast_signed();
        let sequencers = self.cluster.of(Role::Sequencer);
        sequencers.iter().for_each(|&id| self.cluster.world.set_wall_clock_error(id, error_ms));
    }

    /// Sets the sequencers' clocks, confirms them, and stamps the log.
    fn set_time(&mut self, time: u64) -> Result<(), Violation> {
        self.set_clocks(time);
        self.pass(Duration::from_secs(1))?;
        for id in self.cluster.of(Role::Sequencer) {
            self.cluster.world.call(id, |host: &mut keelhaul_recovery::Leaseholder<Sequencer>, io| {
                let sequencer = host.node();
                let survey = sequencer.answer_operator(None, io).unwrap();
                for (_, order) in operator::confirm_clocks(&[(id, Some(survey))].into()) {
                    sequencer.answer_operator(Some(order), io).unwrap();
                }
            });
        }
        self.pass(Duration::from_secs(1))?;
        self.cluster.call_and_wait(Call::Barrier).map(drop)
    }

    fn objects(&self, folder: &str) -> Vec<Object> {
        self.cluster.store.list(folder).unwrap()
    }

    fn delete(&self, objects: &[Object]) {
        objects.iter().for_each(|object| self.cluster.store.delete(&object.key).unwrap());
    }

    /// Recovers the venue from the store and the base ledger, and waits until it has stored all that was kept.
    fn recover(&mut self) -> Result<Kept, Violation> {
        let recovery = self.rebuild();
        self.resume(recovery)
    }

    fn rebuild(&mut self) -> (Recovered, Report) {
        self.with_sources(&[], |sources| {
            let rehearsal = keelhaul_recovery::rehearse(sources);
            keelhaul_recovery::recover(sources, rehearsal).unwrap()
        })
    }

    fn resume(&mut self, (recovered, report): (Recovered, Report)) -> Result<Kept, Violation> {
        self.cluster.generation = recovered.generation;
        self.start_anew(recovered);
        self.await_health()?;
        let (archive, kept) = (self.cluster.of(Role::Archive)[0], report.kept.unwrap());
        self.wait(|run| {
            let stored = run.cluster.report(archive).metric("history_stored_seq");
            (stored < kept.kept_through).then(|| format!("only {stored} are stored"))
        })?;
        Ok(kept)
    }
}

#[test]
fn a_recovery_that_ends_with_a_full_file_keeps_whole_requests() -> Result<(), Violation> {
    let mut run = quiet_venue()?;
    run.nemesis.keep_down(&run.cluster.of(Role::Poster), &mut run.cluster);
    assert!(run.send(&run.requests(0..12)).iter().all(Result::is_ok));
    run.strike(Loss::Everything)?;
    for objects in ["transactions", "legs"].map(|table| run.objects(table).split_off(1)) {
        run.delete(&objects);
    }
    ["backup", "index"].into_iter().for_each(|folder| run.delete(&run.objects(folder)));
    let kept = run.recover()?.kept_through;
    assert!(kept >= 400 && kept.is_multiple_of(REQUEST_SIZE), "{kept} were kept");
    Ok(())
}

#[test]
fn resending_an_id_of_a_gap_makes_no_fresh_one_expire_in_the_next_recovery() -> Result<(), Violation> {
    let mut run = quiet_venue()?;
    let now = run.cluster.world.wall_clock().0;
    let [old, fresh, lost] = [now - 100_000, now + 5_000, now + 9_000].map(|time| Submission {
        reference: Some(Reference::Id(BrokerId::VENUE, RequestId::new(time, 0))),
        ..run.requests(0..1).remove(0)
    });
    assert!(run.send(std::slice::from_ref(&lost))[0].is_ok());
    run.await_finality()?;
    run.strike(Loss::Everything)?;
    for folder in ["backup", "snapshots", "transactions", "legs", "index"] {
        run.delete(&run.objects(folder));
    }
    run.recover()?;
    assert_eq!(run.send(&[old, lost]), [Err(Code::Expired), Err(Code::Unavailable)]);
    run.strike(Loss::Everything)?;
    run.recover()?;
    assert!(run.cluster.world.wall_clock().0 < now + 60_000, "the id is still fresh");
    assert_eq!(run.send(&[fresh]).remove(0).err(), None);
    Ok(())
}

#[test]
fn a_repeat_needs_the_lease_but_no_sequencer_that_runs_or_has_room() -> Result<(), Violation> {
    let mut run = quiet_venue()?;
    let requests = run.requests(0..2);
    let originals = run.send(&requests);
    for id in run.cluster.of(Role::Sequencer) {
        run.exhaust_disk(id);
    }
    run.pass(Duration::from_secs(10))?;
    assert!(originals.iter().all(Result::is_ok));
    assert_eq!(run.send(&requests), originals);

    run.nemesis.keep_down(&run.cluster.of(Role::Sequencer), &mut run.cluster);
    run.pass(Duration::from_secs(10))?;
    assert_eq!(run.send(&requests), originals);

    run.cluster.store.set_condition(keelhaul_store::Condition::Away);
    run.cluster.world.run_for(keelhaul_protocol::timing::LEASE_TERM_MIN + Duration::from_secs(5));
    assert_eq!(run.send(&requests[..1]), [Err(Code::Unavailable)]);
    Ok(())
}

#[test]
fn a_repeat_gets_its_results_while_most_sequencers_disks_are_empty() -> Result<(), Violation> {
    let mut run = quiet_venue()?;
    let (requests, sequencers) = (run.requests(0..2), run.cluster.of(Role::Sequencer));
    let originals = run.send(&requests);
    sequencers.iter().for_each(|&id| run.cluster.kill(id));
    sequencers[1..].iter().for_each(|&id| run.cluster.drive(id).disk.wipe());
    sequencers.iter().for_each(|&id| run.cluster.start(id));
    run.cluster.world.run_for(Duration::from_secs(10));
    assert!(originals.iter().all(Result::is_ok));
    assert_eq!(run.send(&requests), originals);
    Ok(())
}

#[test]
fn a_repeat_gets_its_results_or_none_whichever_row_group_was_damaged() -> Result<(), Violation> {
    let (mut replayed, mut unavailable) = (0, 0);
    for tenths in [1, 3, 5] {
        let mut run = quiet_venue()?;
        let requests = run.requests(0..12);
        let originals = run.send(&requests);
        run.await_finality()?;
        run.strike(Loss::Everything)?;
        run.delete(&run.objects("backup"));
        for Object { key, size } in run.objects("transactions") {
            let mut file = run.cluster.store.get(&key).unwrap().to_vec();
            file[size as usize * tenths / 10] ^= 1;
            run.cluster.store.put(&key, file.into()).unwrap();
        }
        assert_eq!(run.recover()?.kept_through, 12 * REQUEST_SIZE);
        for (answer, original) in run.send(&requests).into_iter().zip(originals) {
            assert!(answer == original || answer == Err(Code::Unavailable), "a repeat got {answer:?}");
            *if answer.is_ok() { &mut replayed } else { &mut unavailable } += 1;
        }
    }
    assert!(replayed > 0 && unavailable > 0);
    Ok(())
}

#[test]
fn files_that_are_made_again_after_a_recovery_end_where_they_did() -> Result<(), Violation> {
    for has_backup in [true, false] {
        let mut run = quiet_venue()?;
        for number in 0..6 {
            assert!(run.send(&run.requests(number..number + 1))[0].is_ok());
            run.pass(2 * run.cluster.scenario.topology.slot)?;
        }
        run.await_finality()?;
        run.strike(Loss::Everything)?;
        let names = |run: &Run, table| run.objects(table).into_iter().map(|it| it.key).collect::<Vec<_>>();
        let before = ["transactions", "legs"].map(|table| names(&run, table));
        run.delete(&run.objects("transactions")[1..3]);
        run.delete(&run.objects("index"));
        run.delete(&run.objects(if has_backup { "none" } else { "backup" }));
        run.recover()?;
        // A range now ends after all that was kept.
        assert!(run.send(&[Submission { reference: None, ..run.requests(6..7).remove(0) }])[0].is_ok());
        run.pass(Duration::from_secs(2))?;
        for (table, before) in ["transactions", "legs"].into_iter().zip(before) {
            assert_eq!(names(&run, table)[..before.len()], before);
        }
        assert_eq!(run.objects("transactions").len(), 7);
    }
    Ok(())
}

#[test]
fn a_repeat_from_a_gap_is_in_doubt_though_the_new_clocks_are_hours_behind() -> Result<(), Violation> {
    let mut run = quiet_venue()?;
    let requests = run.requests(0..12);
    assert!(run.send(&requests).iter().all(Result::is_ok));
    run.await_finality()?;
    run.strike(Loss::Everything)?;
    ["backup", "transactions"].into_iter().for_each(|folder| run.delete(&run.objects(folder)));
    run.clock_faults.end();
    run.recover_at(run.true_time() - 9 * 3_600_000)?;
    for answer in run.send(&requests) {
        assert_eq!(answer, Err(Code::Unavailable));
    }
    Ok(())
}

#[test]
fn a_first_repeat_from_a_gap_is_in_doubt_when_slow_clocks_come_to_its_id_and_a_later_id_is_taken()
-> Result<(), Violation> {
    let mut run = quiet_venue()?;
    run.clock_faults.end();
    run.set_time(run.cluster.world.wall_clock().0)?;
    let mut requests = Vec::new();
    // No one memo covers them all.
    for number in 0..3 {
        run.pass(Duration::from_secs(4))?;
        requests.extend(run.requests(number..number + 1));
        assert!(run.send(&requests[number as usize..])[0].is_ok());
    }
    let made_at = run.cluster.world.wall_clock().0;
    run.await_finality()?;
    run.strike(Loss::Everything)?;
    ["backup", "transactions"].into_iter().for_each(|folder| run.delete(&run.objects(folder)));
    run.recover_at(made_at - 9 * 3_600_000)?;
    for time in [made_at - 9 * 3_600_000, made_at - 5 * 3_600_000, made_at] {
        run.set_time(time)?;
    }
    assert_eq!(run.send(&requests), vec![Err(Code::Unavailable); 3]);
    let reference = Some(Reference::Id(BrokerId::VENUE, RequestId::new(made_at + 4_000, 0)));
    assert!(run.send(&[Submission { reference, ..requests.remove(0) }])[0].is_ok());
    Ok(())
}
