//! Gaps on a base ledger to which a thief with a poster's file has been appending.

use keelhaul_audit::LedgerSource;
use keelhaul_ledger_format::{Payload, Watermarks};
use keelhaul_protocol::{
    ledger::{self, Append, Rewrite},
    log::StreamId,
};

use super::{clocks::under_id, *};

const HOUR: u64 = 3_600_000;

impl Run {
    /// Offers a spoilt copy of the newest entry, or one of the thief's own, after that entry or in its place.
    pub(super) fn post_as_a_thief(&mut self) {
        let from = self.cluster.head().unwrap().tip().height;
        let asked = self.cluster.ask(ledger::Request::Entries { from, limit: 1, pending: true });
        let ledger::Reply::Entries(entries) = asked.unwrap().reply else { panic!("entries were asked for") };
        let mut payload = entries.first().map_or(vec![0], |entry| entry.payload.to_vec());
        let place = self.rng.random_range(payload.len() / 2..payload.len());
        match self.rng.random_range(0..3) {
            0 => payload[place] ^= 1,
            1 => payload.truncate(place.max(1)),
            _ => {
                let mut watermarks = Watermarks::default();
                (watermarks.anchored.seq, watermarks.published.seq) = (Seq(1 << 60), Seq(1 << 60));
                payload = Payload { headers: Vec::new(), watermarks, body: payload.into() }.encode().into();
            }
        }
        let (replica, posters) = (self.cluster.of(Role::Ledger)[0], self.cluster.of(Role::Poster));
        posters.iter().for_each(|&poster| self.cluster.world.set_paused(poster, true));
        let rewrite = ledger::Request::Rewrite(Rewrite { depth: 1, replace: false });
        if self.rng.random_bool(0.3) {
            self.cluster.ask_ledger(replica, ledger::Author::Venue, rewrite);
        }
        self.cluster.world.run_for(Duration::from_millis(50));
        let tip = self.cluster.head().unwrap().tip();
        self.clients.record.forgeries.push(payload.clone());
        let append = Append { height: tip.height.next(), parent: tip.hash, payload: payload.into() };
        self.cluster.ask_ledger(replica, ledger::Author::Venue, ledger::Request::Append(append));
        self.cluster.world.run_for(Duration::from_millis(50));
        posters.iter().for_each(|&poster| self.cluster.world.set_paused(poster, false));
    }

    /// Applies these while a thief spoils one entry after another, and leaves only the base ledger.
    fn lose_beside_a_thief(
        &mut self,
        requests: &[Submission],
    ) -> Result<Vec<Result<Results, Code>>, Violation> {
        let answers = self.send(requests);
        assert!(answers.iter().all(Result::is_ok));
        for _ in 0..40 {
            self.pass_some(100..900)?;
            self.post_as_a_thief();
        }
        self.lose_all_but(&[], &["backup", "transactions", "index"])?;
        assert!(self.cluster.head().unwrap().finalized.height.0 > 8, "some of its entries are final");
        Ok(answers)
    }
}

#[test]
fn whatever_a_thief_posts_no_id_or_number_of_a_gap_is_used_again_under_any_clocks() -> Result<(), Violation> {
    for lag in [0, 100_000, 9 * HOUR] {
        let mut run = Run::with_right_clocks()?;
        let mut requests = run.requests(0..3);
        requests[1] = under_id(&requests[1], RequestId::new(run.true_time() + 9_900, 0));
        requests[2].reference =
            Some(Reference::Stream(StreamId { broker: BrokerId::VENUE, name: "desk".into() }, 1));
        let (began, originals) = (run.true_time(), run.lose_beside_a_thief(&requests)?);
        let transactions = run.requests(3..4).remove(0).transactions;
        let others = Vec::from_iter(
            requests.iter().map(|it| Submission { transactions: transactions.clone(), ..it.clone() }),
        );
        for lost in [&[][..], &["backup"], &["backup", "generations"]] {
            run.recover_at(run.true_time() - lag)?;
            for time in [began, began + HOUR] {
                run.set_time(time)?;
                let unknown = Err(Code::Unavailable);
                assert_eq!(run.send(&requests), [unknown.clone(), unknown.clone(), originals[2].clone()]);
                assert_eq!(run.send(&others), [unknown.clone(), unknown, Err(Code::StreamConflict)]);
            }
            run.lose_all_but(&[], lost)?;
        }
    }
    Ok(())
}

#[test]
fn posters_that_slept_through_a_jump_leave_a_gaps_payment_to_be_made_again_under_a_new_id()
-> Result<(), Violation> {
    let mut run = Run::with_right_clocks()?;
    run.cluster.of(Role::Poster).into_iter().for_each(|poster| run.cluster.world.set_paused(poster, true));
    let false_time = run.true_time() + 720 * HOUR;
    run.set_time(false_time)?;
    assert_eq!(run.try_one(under_id(&run.requests(0..1)[0], RequestId::new(false_time, 0))), Ok(()));
    run.set_time(run.true_time())?;
    run.lose_beside_a_thief(&run.requests(1..2))?;
    run.recover()?;
    assert_eq!(run.try_one(run.requests(1..2).remove(0)), Ok(()), "a new payment was refused");
    Ok(())
}
