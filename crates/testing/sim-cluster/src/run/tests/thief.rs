//! A thief who has a poster's file, and so may append to the base ledger and send all that a poster may.

use keelhaul_audit::LedgerSource;
use keelhaul_ledger_format::{BodyEncoder, Signed, SigningKey, anchor, compose};
use keelhaul_protocol::{
    Message,
    archive::Lookup,
    epochs::{Answer, EpochMessage, Floor, Floors},
    ledger::{self, Append, LedgerMessage},
    settlement::{Finding, ForkCheck, Header, SettlementProgress},
};

use super::*;

/// Appends the header of a batch that was never sequenced, or rubbish.
fn append_a_forgery(run: &mut Run, thief: NodeId, round: u32) {
    let newest = run.cluster.headers_from(BatchNumber(u64::MAX)).unwrap().pop().unwrap();
    let standing = run.cluster.standing().unwrap();
    let (marks, tip) = (standing.tip.watermarks, standing.head.tip());
    let (number, first) = (marks.anchored.next_batch(), marks.anchored.next_seq());
    let header = Header {
        number,
        first,
        last: first,
        parent: marks.header_hash,
        previous_root: newest.root,
        ..newest
    };
    let payload = compose(&marks, &[header], &BodyEncoder::default()).unwrap();
    let append = match round % 3 {
        0 => Append::after(tip, "twelve bytes".into()),
        1 => Append::after(tip, payload.encode()),
        _ => Signed::batches(standing.tip.generation, payload).sign(&SigningKey::derive(&[6; 32]), tip),
    };
    run.clients.record.forgeries.push(append.payload.to_vec());
    let ledger = run.cluster.of(Role::Ledger)[0];
    run.cluster.world.send(
        thief,
        ledger,
        LedgerMessage::Request { id: 1, request: Request::Append(append) }.into(),
    );
}

/// Tells the archives that they may prune everything, and the gateways that the venue has forked.
fn lie_about_the_ledger(run: &mut Run, thief: NodeId) {
    let far = Seq(1 << 40);
    let (anchored, published, finalized, released) = (far, far, far, far);
    let settled = SettlementProgress {
        revision: Some(keelhaul_protocol::ledger::Revision { writes: u64::MAX, ..Default::default() }),
        anchored,
        certified: published,
        finalized,
        released,
        ..Default::default()
    };
    let forked = ForkCheck { batch: BatchNumber(1), seq: far, finding: Finding::Different, is_stale: false };
    for id in run.cluster.of(Role::Gateway) {
        run.cluster.world.send(thief, id, Message::ForkCheck(forked));
    }
    for id in [Role::Gateway, Role::Archive].map(|role| run.cluster.of(role)).concat() {
        run.cluster.world.send(thief, id, Message::Settlement(settled.clone()));
    }
}

#[test]
fn a_hostile_poster_neither_stops_the_venue_nor_misleads_its_recovery() -> Result<(), Violation> {
    let mut run = seasoned_venue()?;
    let thief = run.cluster.of(Role::Poster)[0];
    for round in 0..12 {
        lie_about_the_ledger(&mut run, thief);
        append_a_forgery(&mut run, thief, round);
        run.challenge();
        run.pass(Duration::from_millis(700))?;
    }
    run.await_service()?;
    let end = run.await_finality()?;
    let settled = run.cluster.call_and_wait(Call::Overview)?.unwrap_overview().settled;
    assert_eq!(settled.map(|settled| settled.finalized), Some(end));
    assert!(run.cluster.report(archive(0)).metric("entries_skipped_total") >= 6);
    // These are the last entries that the recovery finds.
    for round in 0..3 {
        append_a_forgery(&mut run, thief, round);
        run.pass(Duration::from_millis(700))?;
    }
    run.suffer_disaster()?;
    run.heal()?;
    run.check()
}

#[test]
fn an_entry_that_does_not_count_fails_a_run_that_had_no_thief() -> Result<(), Violation> {
    for round in 0..3 {
        let mut run = seasoned_venue()?;
        run.heal()?;
        run.await_finality()?;
        let poster = run.cluster.of(Role::Poster)[0];
        append_a_forgery(&mut run, poster, round);
        run.clients.record.forgeries.clear();
        run.pass(Duration::from_secs(10))?;
        let violation = run.check().unwrap_err().to_string();
        assert!(violation.contains("does not count"), "{violation}");
    }
    Ok(())
}

#[test]
fn a_recovery_refuses_a_false_body_that_is_signed_after_its_check() -> Result<(), Violation> {
    let mut run = seasoned_venue()?;
    run.heal()?;
    run.await_finality()?;
    run.stop_roles(|role| role == Role::Poster)?;
    run.await_service()?;
    run.pass(6 * run.cluster.scenario.topology.slot)?;
    let standing = run.cluster.standing().unwrap();
    let marks = standing.tip.watermarks;
    let lookup = Lookup::Headers { from: marks.anchored.next_batch(), limit: 1 };
    let headers = run.cluster.call_and_wait(Call::Lookup(lookup))?.unwrap_lookup().unwrap_headers();
    let mut payload = anchor(&marks, &headers[..1]);
    payload.watermarks.published = payload.watermarks.anchored;

    let outcome = run.with_sources(&[], |sources| {
        let rehearsal = keelhaul_recovery::rehearse(sources);
        rehearsal.ensure_way_is_clear(sources, true).unwrap();
        let forgery = Signed::batches(standing.tip.generation, payload);
        let append = forgery.sign(&sources.signing_key, standing.head.tip());
        assert!(matches!(
            sources.ledger.ask(Request::Append(append)).unwrap().reply,
            ledger::Reply::Accepted(_)
        ));
        keelhaul_recovery::recover(sources, rehearsal).map(drop)
    });
    let refusal = format!("{:#}", outcome.unwrap_err());
    assert!(refusal.contains("lacks the bodies that it claims"), "{refusal}");
    Ok(())
}

#[test]
#[should_panic(expected = "the thief has stopped the base ledger")]
fn known_issue_the_base_ledger_goes_on_beside_a_stolen_archive() {
    let mut run = seasoned_venue().unwrap();
    run.heal().unwrap();
    let floors = Floors { newest: Floor { term: 1, index: 1 << 40 }, ..Floors::default() };
    for id in run.cluster.of(Role::Ledger) {
        let answer = Answer { floors: Floors { succession: floors.newest, ..floors }, ..Answer::default() };
        run.cluster.world.send(archive(0), id, EpochMessage::Answer(answer).into());
    }
    run.cluster.world.run_for(Duration::from_secs(2));
    assert!(run.cluster.head().is_ok(), "the thief has stopped the base ledger");
}
