//! A file's stream that is closed before a disaster, and the stalled run that goes on after the recovery.

use keelhaul_protocol::log::StreamId;

use super::*;
use crate::clients::STREAMS_KEPT_FEW;

impl Run {
    pub(super) fn closing(&self, stream: &StreamId, number: u64) -> Submission {
        let transactions = [&stream.closing()].into_iter().collect();
        Submission { transactions, ..self.lines_on(&stream.name, number) }
    }

    fn lines_on(&self, name: &str, first: u64) -> Submission {
        let stream = StreamId { broker: BrokerId::VENUE, name: name.into() };
        Submission { reference: Some(Reference::Stream(stream, first)), ..self.requests(0..1).remove(0) }
    }
}

#[test]
fn a_closed_stream_stays_closed_whatever_a_recovery_has_and_though_the_registry_forgets_it()
-> Result<(), Violation> {
    let all = ["backup", "snapshots", "transactions", "legs", "index"];
    for (lost, others) in [0, 2, 5].into_iter().flat_map(|lost| [(lost, 0), (lost, 2 * STREAMS_KEPT_FEW)]) {
        let mut run = quiet_venue()?;
        keelhaul_sequencing::simulate_streams_kept(STREAMS_KEPT_FEW);
        let stream = StreamId { broker: BrokerId::VENUE, name: "day".into() };
        let applied = [run.lines_on("day", 1), run.closing(&stream, REQUEST_SIZE + 1)];
        let results = run.send(&applied);
        assert!(results.iter().all(Result::is_ok));
        // The second recovery has only what the first has left.
        for round in 0..3 {
            for other in 0..others {
                assert!(run.send(&[run.lines_on(&format!("{round}-{other}"), 1)])[0].is_ok());
            }
            if round > 0 {
                run.await_finality()?;
                run.strike(Loss::Everything)?;
                all[..lost].iter().for_each(|folder| run.delete(&run.objects(folder)));
                run.recover()?;
            }
            let late = [2, 1, 9].map(|past| run.lines_on("day", REQUEST_SIZE + past));
            assert_eq!(
                run.send(&late),
                [const { Err(Code::StreamConflict) }; 3],
                "{lost} lost, round {round}"
            );
            assert_eq!(run.send(&applied), results);
        }
    }
    Ok(())
}
