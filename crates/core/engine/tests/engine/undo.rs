//! Whatever brokers may send can be taken back, and leaves no trace.

use std::num::NonZero;

use keelhaul_clearing::{Seq, Shard};
use keelhaul_engine::{Engine, Workers};
use keelhaul_state::{Serial, State};
use keelhaul_workload::conflict;

use crate::differential::pack;

#[test]
fn every_run_of_brokers_transactions_can_be_undone_and_then_executed_again() {
    for log in (0..3).flat_map(|seed| [conflict::random(seed, 3_000), conflict::level_2(seed, 3_000)]) {
        let mut engine = Engine::new(Workers::simulated(NonZero::<usize>::MIN, 0));
        let (mut state, mut outcomes, mut undone) = (State::genesis(Shard::WHOLE), Vec::new(), 0);
        for run in log.chunk_by(|one, next| one.operation.is_venue_only() == next.operation.is_venue_only()) {
            let first = outcomes.len() as u64 + 1;
            let execute = |engine: &mut Engine, state: &mut State| {
                let mut done = 0;
                while done < run.len() {
                    done +=
                        engine.step(state, Seq(first + done as u64), &run[done..], &[], Vec::new()).executed;
                }
            };
            if !run[0].operation.is_venue_only() && state.catalog().rules_digest() != 0 {
                let before = Vec::from_iter(state.writes());
                execute(&mut engine, &mut state);
                assert!(engine.can_undo_from(Seq(first)), "{run:?}");
                engine.undo(&mut state, run.len());
                assert!(state.writes().eq(before), "{run:?}");
                undone += run.len();
            }
            execute(&mut engine, &mut state);
            outcomes.extend(pack(&mut engine, &[run.len()])[0].outcomes.iter());
        }
        assert!(undone > 1_000 && outcomes == Serial::new().execute_all(&log));
    }
}
