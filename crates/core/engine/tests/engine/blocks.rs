//! What blocks say beside outcomes and writes: each transaction's brokers, and where each group's balances lie.

use keelhaul_clearing::{Seq, Shard, Status, Transaction, View, WriteRun};
use keelhaul_engine::{Book, Engine, Executed, Workers};
use keelhaul_image::{Split, writes_for};
use keelhaul_state::{Serial, State};
use keelhaul_workload::{Params, Workload, conflict};

use crate::differential::pack;

/// The first few are too short to be sorted, and the others are packed in pieces.
const LENGTHS: [usize; 6] = [1, 9, 700, 5, 1285, 4000];

fn logs() -> impl Iterator<Item = Vec<Transaction>> {
    let (count, workload) = (LENGTHS.iter().sum(), Workload::new(Params::named("close", 2000, 8)));
    let realistic = workload.setup().chain(workload.traffic()).take(count).collect();
    (0..4).map(move |seed| conflict::random(seed, count)).chain([realistic])
}

fn blocks(log: &[Transaction], switched_at: Option<Seq>) -> Vec<Executed> {
    let (mut book, mut done) = (Book::new(State::genesis(Shard::WHOLE)), 0);
    let mut engine = Engine::new(Workers::simulated(3.try_into().unwrap(), 6));
    engine.blocks_switched_at = switched_at;
    while done < log.len() {
        done += engine.step(&mut book, Seq(done as u64 + 1), &log[done..]).executed;
    }
    pack(&mut engine, &LENGTHS)
}

#[test]
fn a_block_names_who_carried_each_single_account_just_after_a_transaction_that_succeeded() {
    for log in logs() {
        let (blocks, mut serial) = (blocks(&log, Some(Seq(0))), Serial::new());
        let named = Vec::from_iter(blocks.iter().flat_map(|block| block.brokers.iter()));
        assert_eq!(named.len(), log.len());
        for (transaction, brokers) in log.iter().zip(named) {
            let is_ok = serial.execute(transaction).status == Status::Ok;
            let singles = transaction.named_accounts().filter(|&(_, count)| is_ok && count == 1);
            let carriers = singles.map(|(it, _)| Some((it, serial.state().account(it)?.broker)));
            let expected = carriers.collect::<Option<Vec<_>>>().unwrap_or_default();
            assert_eq!(Vec::from_iter(brokers.by_account(transaction)), expected, "{transaction:?}");
        }
    }
}

#[test]
fn the_runs_give_each_of_any_number_of_shards_its_own_writes() {
    let mut sorted_runs = 0;
    for log in logs() {
        let (blocks, mut serial) = (blocks(&log, Some(Seq(10))), Serial::new());
        log.iter().for_each(|transaction| _ = serial.execute(transaction));
        let runs = blocks.iter().flat_map(|block| block.runs.iter());
        sorted_runs += runs.filter(|run| matches!(run, WriteRun::Balances { .. })).count();
        for count in [1, 2, 3, 6, 16, 32] {
            let split = Split::new(blocks.iter().map(|it| (&it.writes, &it.runs)), count);
            for (index, writes) in (0..).zip(&split.shards) {
                let [mut copy, mut expected] = [(); 2].map(|()| State::genesis(Shard { index, count }));
                copy.apply_all(split.catalog.iter().chain(writes.iter()));
                expected.apply_all(serial.state().writes());
                assert!(copy.writes().eq(expected.writes()), "shard {index} of {count}");
                let (shard, blocks) =
                    (Shard { index, count }, blocks.iter().map(|it| (&it.writes, &it.runs)));
                let mut alone = State::genesis(shard);
                let own = writes_for(shard, blocks);
                alone.apply_all(own.iter());
                assert!(alone.writes().eq(expected.writes()), "shard {index} of {count}, cut alone");
                assert!(own.len() <= split.catalog.len() + writes.len(), "it gets no other shard's writes");
            }
        }
    }
    assert!(sorted_runs > 100, "{sorted_runs}");
}

#[test]
fn blocks_before_the_switch_are_those_of_a_log_without_it() {
    for log in logs() {
        let [old, switched] = [None, Some(Seq(2000))].map(|at| blocks(&log, at));
        assert!(old.iter().all(|block| block.runs.is_empty() && block.brokers.is_empty()));
        assert!(old[..5] == switched[..5] && switched[5].brokers.len() == LENGTHS[5]);
    }
}
