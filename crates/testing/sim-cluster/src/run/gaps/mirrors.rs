//! Recoveries of a venue whose batches are only certified.

use keelhaul_protocol::mirror::Publish;

use super::*;

/// A venue that has certified 12 requests, and then lost every disk and all the history in its store.
fn ruined_venue() -> Result<(Run, Vec<Submission>), Violation> {
    let mut run = Run::new(0);
    run.cluster.scenario.add_mirrors(3, Publish::Never);
    let mut run = quieten(run, Default::default())?;
    let requests = run.requests(0..12);
    for some in requests.chunks(3) {
        assert!(run.send(some).iter().all(Result::is_ok));
        run.pass(Duration::from_millis(200))?;
    }
    run.await_finality()?;
    run.strike(Loss::Everything)?;
    for folder in ["backup", "index", "transactions", "legs", "snapshots"] {
        run.delete(&run.objects(folder));
    }
    Ok((run, requests))
}

fn spoil_body(run: &mut Run, mirror: usize, body: usize) {
    let id = run.cluster.of(Role::Mirror)[mirror];
    let disk = &run.cluster.drive(id).disk;
    let names = keelhaul_disk::Disk::list(disk).unwrap();
    disk.flip_bit_in(names.iter().filter(|name| name.starts_with("body-")).nth(body).unwrap(), 200);
}

#[test]
fn a_venue_is_recovered_from_mirrors_of_which_none_is_whole_and_then_refills_them() -> Result<(), Violation> {
    let (mut run, requests) = ruined_venue()?;
    spoil_body(&mut run, 0, 1);
    spoil_body(&mut run, 1, 2);
    let mirrors = run.cluster.of(Role::Mirror);
    run.cluster.drive(mirrors[2]).disk.wipe();
    let kept = run.recover()?;
    assert_eq!((kept.kept_through, kept.streams_lost_through), (12 * REQUEST_SIZE, None));
    assert!(
        run.send(&requests).iter().all(|answer| *answer == Err(Code::Unavailable)),
        "an id was applied twice"
    );
    run.pass(Duration::from_secs(1))?;
    assert!(run.send(&run.requests(12..14)).iter().all(Result::is_ok));
    assert_eq!(run.await_finality()?.0, 14 * REQUEST_SIZE);
    let last = run.highest("rooted_batch");
    run.wait(|run| {
        let behind = mirrors.iter().find(|&&id| run.cluster.report(id).metric("mirrored_batch") < last);
        behind.map(|id| format!("{id} has not refilled"))
    })
}

#[test]
fn a_recovery_refuses_to_drop_a_certified_batch_that_no_mirror_has() -> Result<(), Violation> {
    let (mut run, _) = ruined_venue()?;
    (0..3).for_each(|mirror| spoil_body(&mut run, mirror, 1));
    let report = run.with_sources(&[], |sources| keelhaul_recovery::rehearse(sources).report);
    assert!(report.refusal.as_ref().is_some_and(|it| it.contains("can be had without a gap")), "{report:?}");
    Ok(())
}
