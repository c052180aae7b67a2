//! A run of `keelhaul submit` that stops just before a disaster, and the mended file that follows the recovery.

use keelhaul_protocol::{
    file_runs::{FileRun, RunChange, digest_of_line, stream_name},
    log::StreamId,
    results::{Read, ReadResult},
};

use super::*;

/// Whether a mended file is warned of the first run.
fn mend_after_losing(folders: &[&str]) -> Result<bool, Violation> {
    let mut run = quiet_venue()?;
    let request = run.requests(0..1).remove(0);
    let first = digest_of_line(request.transactions.iter().next().as_ref());
    let [stopped, mended] = [[1; 16], [2; 16]].map(|contents| {
        let stream = StreamId { broker: BrokerId::VENUE, name: stream_name(BrokerId::VENUE, &contents) };
        FileRun { stream, contents, first, first_by: BrokerId::VENUE, last: None }
    });
    let on = |file: &FileRun| {
        [Submission { reference: Some(Reference::Stream(file.stream.clone(), 1)), ..request.clone() }]
    };
    run.cluster
        .call_and_wait(Call::FileRun(RunChange::Begin(stopped.clone()), crate::cluster::venue_key()))?;
    assert!(run.send(&on(&stopped))[0].is_ok());
    run.await_finality()?;
    // The second recovery has only what the first has left.
    for _ in 0..2 {
        run.strike(Loss::Everything)?;
        folders.iter().for_each(|folder| run.delete(&run.objects(folder)));
        run.recover()?;
    }
    let read = Call::Read { reader: BrokerId::VENUE, read: Read::FileRuns(mended.clone()), min_seq: None };
    let Reply::Found(_, ReadResult::FileRuns(runs)) = run.cluster.call_and_wait(read)? else {
        panic!("another kind of reply")
    };
    Ok(runs.iter().any(|it| it.stream == stopped.stream && !it.is_finished))
}

#[test]
fn whatever_a_recovery_has_a_mended_file_is_not_paid_again() -> Result<(), Violation> {
    assert!(mend_after_losing(&[])?);
    assert!(mend_after_losing(&["backup", "snapshots"])?);
    let all = ["backup", "snapshots", "transactions", "legs", "index"];
    assert!(mend_after_losing(&all)?);
    Ok(())
}

/// The second run was withdrawn before its first line, began again, and stopped.
#[test]
fn the_end_of_a_file_that_no_batch_follows_outlives_the_store_but_ends_no_later_run() -> Result<(), Violation>
{
    for has_finished in [true, false] {
        let mut run = quiet_venue()?;
        let (request, contents) = (run.requests(0..1).remove(0), [1; 16]);
        let first = digest_of_line(request.transactions.iter().next().as_ref());
        let stream = StreamId { broker: BrokerId::VENUE, name: stream_name(BrokerId::VENUE, &contents) };
        let file = FileRun { stream: stream.clone(), contents, first, first_by: BrokerId::VENUE, last: None };
        let [begin, end] = [RunChange::Begin(file.clone()), RunChange::End(stream.clone(), Some(contents))]
            .map(|change| Call::FileRun(change, crate::cluster::venue_key()));
        if !has_finished {
            run.cluster.call_and_wait(begin.clone())?;
            run.cluster.call_and_wait(end.clone())?;
            run.pass(Duration::from_secs(2))?;
        }
        run.cluster.call_and_wait(begin)?;
        assert!(
            run.send(&[Submission { reference: Some(Reference::Stream(stream, 1)), ..request }])[0].is_ok()
        );
        run.await_finality()?;
        if has_finished {
            run.cluster.call_and_wait(end)?;
        }
        run.lose_all_but(&[], &["backup", "snapshots", "transactions", "legs", "index"])?;
        run.recover()?;
        let read = Call::Read { reader: BrokerId::VENUE, read: Read::FileRuns(file), min_seq: None };
        let runs = run.cluster.call_and_wait(read)?.unwrap_found().1.unwrap_file_runs();
        assert_eq!(runs.iter().all(|it| it.is_finished), has_finished, "{runs:?}");
    }
    Ok(())
}
