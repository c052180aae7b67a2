//! References and memos through each kind of recovery.

use keelhaul_clearing::{Note, Operation, Transaction};
use keelhaul_protocol::{archive::Lookup, history::ReferenceQuery, log::StreamId};

use super::*;

#[test]
fn notes_survive_every_recovery_but_one_from_the_ledger_alone_and_a_repeat_gets_its_results()
-> Result<(), Violation> {
    let all = ["backup", "snapshots", "transactions", "legs", "index"];
    for lost in [0, 2, 5] {
        let mut run = quiet_venue()?;
        let stream = StreamId { broker: BrokerId::VENUE, name: "day".into() };
        let plain =
            Submission { reference: Some(Reference::Stream(stream, 1)), ..run.requests(0..1).remove(0) };
        // A batch ends before a `set_date`, so a recovery takes this request apart.
        let date = Transaction {
            by: BrokerId::VENUE,
            operation: Operation::SetDate { date: "2100-01-01".parse().unwrap() },
        };
        let lines =
            plain.transactions.iter().take(40).chain([date]).chain(plain.transactions.iter().skip(40));
        let plain = Submission { transactions: lines.collect(), ..plain };
        let with = |reference| {
            let notes = (0..plain.transactions.len())
                .map(|place| Note::new((place % 7 == 3).then_some(reference), None));
            [Submission { notes: notes.collect(), ..plain.clone() }]
        };
        let results = run.send(&with("sent"));
        let noted =
            Vec::from_iter(results[0].as_ref().unwrap().iter().skip(3).step_by(7).map(|&(seq, _)| seq));
        // The second recovery has only the tables that the first has left.
        for folders in [&all[..lost], &all[..2]] {
            run.await_finality()?;
            run.strike(Loss::Everything)?;
            folders.iter().for_each(|folder| run.delete(&run.objects(folder)));
            run.recover()?;
            let (from, to) = (Seq(1), noted[noted.len() - 1]);
            let query =
                ReferenceQuery { reader: BrokerId::VENUE, reference: "sent".into(), from, to, limit: 100 };
            let found = run.cluster.call_and_wait(Call::Lookup(Lookup::ByReference(query)))?;
            let are_kept = lost < all.len();
            assert_eq!(found.unwrap_lookup().unwrap_by_reference(), if are_kept { &noted[..] } else { &[] });
            assert_eq!(run.send(&with("sent")), results, "{lost} lost");
            assert_eq!(run.send(&with("other")) == [Err(Code::StreamConflict)], are_kept, "{lost} lost");
        }
    }
    Ok(())
}
