//! Streams that the registry forgets, before a recovery or after it, and whose history is lost.

use keelhaul_archive::Remains;
use keelhaul_protocol::log::StreamId;

use super::*;

const FILES: Range<u64> = 0..4 * STREAMS_KEPT_FEW as u64;
/// The files of `transactions/` that have those streams.
const EARLY_TABLES: &str = "early";

impl Run {
    /// Each is the first request of a stream of its own.
    fn files(&self, numbers: Range<u64>) -> Vec<Submission> {
        let file = |(number, request)| {
            let stream = StreamId { broker: BrokerId::VENUE, name: format!("file-{number}") };
            Submission { reference: Some(Reference::Stream(stream, 1)), ..request }
        };
        numbers.clone().zip(self.requests(numbers)).map(file).collect()
    }

    fn send_in_turn(&mut self, requests: &[Submission]) -> Vec<Result<Results, Code>> {
        requests.chunks(1).flat_map(|request| self.send(request)).collect()
    }

    /// Sends requests with ids until the store has a snapshot from after all that was sent before.
    fn await_snapshot(&mut self) -> Result<(), Violation> {
        let (end, mut number) = (self.highest("executed_seq"), 1_000);
        let store = self.cluster.venue_store();
        while Remains::of_backup(&store).unwrap().checkpoints().iter().all(|it| it.seq.0 < end) {
            assert!(number < 1_200, "no snapshot is made");
            number += 1;
            assert!(self.send(&self.requests(number..number + 1))[0].is_ok());
            self.pass(Duration::from_millis(100))?;
        }
        Ok(())
    }
}

#[test]
fn no_forgotten_stream_is_applied_again_whatever_a_recovery_has_lost() -> Result<(), Violation> {
    let losses: [&[&str]; 6] = [
        &[],
        &["backup"],
        &["backup", "transactions"],
        &["backup", "transactions", "index"],
        &["backup/0/pieces", "transactions", "index"],
        // A snapshot from after the hole knows only the streams that it keeps.
        &["backup/0/pieces", EARLY_TABLES, "index"],
    ];
    let few = 0..STREAMS_KEPT_FEW.into();
    for (numbers, lost) in [FILES, few].into_iter().flat_map(|it| losses.map(|lost| (it.clone(), lost))) {
        let mut run = quiet_venue_with(keelhaul_archive::Settings::small())?;
        keelhaul_sequencing::simulate_streams_kept(STREAMS_KEPT_FEW);
        let files = run.files(numbers.clone());
        let originals = run.send_in_turn(&files);
        assert!(originals.iter().all(Result::is_ok), "{originals:?}");
        run.wait(|run| {
            (run.highest("history_stored_seq") < numbers.end * REQUEST_SIZE).then(|| "storing lags".into())
        })?;
        let early = run.objects("transactions");
        run.await_snapshot()?;
        run.await_finality()?;
        run.strike(Loss::Everything)?;
        for &folder in lost {
            run.delete(&if folder == EARLY_TABLES { early.clone() } else { run.objects(folder) });
        }
        run.recover()?;

        let later = run.files(100..100 + FILES.end);
        let answers = run.send_in_turn(&later);
        assert!(answers.iter().all(Result::is_ok), "without {lost:?}, new files got {answers:?}");
        assert_eq!(run.send_in_turn(&files), originals, "without {lost:?}");
        assert_eq!(run.send_in_turn(&later), answers, "without {lost:?}");
        let goes_on = |(file, next): (&Submission, Submission)| Submission {
            reference: file.reference.clone().map(|it| it.advanced(REQUEST_SIZE)),
            ..next
        };
        let seconds = Vec::from_iter(later.iter().zip(run.requests(200..200 + FILES.end)).map(goes_on));
        assert!(run.send_in_turn(&seconds).iter().all(Result::is_ok), "without {lost:?}");
    }
    Ok(())
}
