//! The engine on real threads, against one transaction at a time, which is what `keelhaul replay` runs.

use keelhaul_clearing::{Outcome, RuleId, Rules, Seq, Shard, Transaction, View, answer, execute};
use keelhaul_engine::{Book, Engine, Executed, Source, Totals, Waiting, Workers};
use keelhaul_protocol::speculation::{ReadSet, Trace};
use keelhaul_rule_engine::Runner;
use keelhaul_rules::{Arguments, Verdict};
use keelhaul_state::{Serial, State};
use keelhaul_workload::{Params, Workload, conflict};
use rand::{Rng, SeedableRng, rngs::SmallRng};

/// Transactions in an entry of the log. It is packed in three pieces, and seldom ends where a step does.
const ENTRY: usize = 1103;

/// Stands in for an executor.
struct Tracer {
    runner: Runner,
    seq: Seq,
    traces: Vec<Trace>,
}

impl<V: View> Rules<V> for Tracer {
    fn verdict(&mut self, rule: RuleId, arguments: &Arguments, view: &V) -> Verdict {
        let mut read_set = ReadSet::new();
        let run = self.runner.run(rule.0, view.rule(rule).unwrap(), arguments, &mut |question| {
            read_set.push((question, answer(view, question)));
            Some(answer(view, question))
        });
        let (seq, module, arguments) = (self.seq, view.rule(rule).unwrap().hash(), *arguments);
        self.traces.push(Trace {
            seq,
            rule,
            module,
            arguments,
            read_set,
            verdict: run.verdict,
            cost: run.cost,
        });
        run.verdict
    }
}

/// Traces from a state that has `missed` a share of the movements, so that some are stale and some are lacking.
pub fn traces(log: &[Transaction], missed: f64, seed: u64) -> Vec<Trace> {
    let (mut state, mut random) = (State::genesis(Shard::WHOLE), SmallRng::seed_from_u64(seed));
    let mut tracer = Tracer { runner: Runner::new(), seq: Seq(0), traces: Vec::new() };
    for transaction in log {
        tracer.seq.0 += 1;
        if transaction.movements().is_empty() || !random.random_bool(missed) {
            execute(transaction, &mut state, &mut tracer);
        }
    }
    tracer.traces
}

pub fn genesis() -> Book {
    Book::new(State::genesis(Shard::WHOLE))
}

/// Packs runs, and executes nothing.
pub fn pack(engine: &mut Engine, run_lengths: &[usize]) -> Vec<Executed> {
    engine.take_runs(run_lengths.to_vec()).pack()
}

struct Run {
    blocks: Vec<Executed>,
    state: State,
    totals: Totals,
    sources: Vec<Source>,
}

/// Gives an engine the log in pieces of random lengths. It has a thread to itself, which its pool takes over.
fn run(log: &[Transaction], traces: &[Trace], threads: usize, seed: u64) -> Run {
    let work = || {
        let mut book = genesis();
        let mut engine = Engine::new(Workers::threads(threads.try_into().unwrap()).unwrap());
        engine.batch_size = (threads > 2).then_some([16, 100][seed as usize % 2]);
        engine.switched_at = Some(Seq(log.len() as u64 / 2));
        engine.blocks_switched_at = Some(Seq((log.len() / 2 / ENTRY * ENTRY) as u64));
        traces
            .chunk_by(|a, b| a.seq.0 / 50 == b.seq.0 / 50)
            .for_each(|it| engine.traces.admit(&it.iter().collect()));
        let (mut random, mut done, mut offered) = (SmallRng::seed_from_u64(seed), 0, 0);
        let (mut blocks, mut sources, mut waiting) = (Vec::new(), Vec::new(), Waiting::after(Seq(0)));
        log.chunks(700).for_each(|batch| waiting.push(batch.to_vec()));
        while done < log.len() {
            // Now and then it takes back what it offered before, as a resolver does when a chunk turns out to be out.
            let longest = [3, 30, 300, 3000][random.random_range(0..4)];
            let start = if random.random_ratio(1, 20) || offered > done + 3000 { done } else { offered };
            offered = log.len().min(start.max(done) + random.random_range(1..=longest));
            let runs = engine.take_runs(vec![ENTRY; done / ENTRY - blocks.len()]);
            waiting.pass(Seq(done as u64), &mut Vec::new());
            engine.expect(&mut book, &waiting, Seq(u64::MAX));
            let step = engine.step(&mut book, Seq(done as u64 + 1), &log[done..offered]);
            sources.extend(step.calls.iter().map(|call| call.source));
            done += step.executed;
            blocks.extend(runs.pack());
            if random.random_ratio(1, 4) || done == log.len() {
                blocks.extend(pack(&mut engine, &vec![ENTRY; done / ENTRY - blocks.len()]));
            }
        }
        blocks.extend(pack(&mut engine, &[done % ENTRY]));
        Run { blocks, state: book.whole().clone(), totals: engine.totals(), sources }
    };
    std::thread::scope(|scope| scope.spawn(work).join().unwrap())
}

/// Holds engines of 1, 2 and 8 threads against serial execution and each other, and returns the last one's run.
fn check(log: &[Transaction], traces: &[Trace], seed: u64) -> Run {
    let mut serial = Serial::new();
    let outcomes: Vec<Outcome> = log.iter().map(|transaction| serial.execute(transaction)).collect();
    let runs = [1, 2, 8].map(|threads| run(log, traces, threads, seed + threads as u64));
    for run in &runs {
        let results = run.blocks.iter().flat_map(|block| block.outcomes.iter());
        let difference = results.zip(&outcomes).position(|(result, outcome)| result != *outcome);
        assert_eq!(difference.map(|place| (place, &log[place])), None, "seed {seed}");
        assert!(
            run.state.writes().eq(serial.state().writes()),
            "seed {seed}: the state is not the serial one"
        );
        assert!(run.blocks == runs[0].blocks, "seed {seed}: the blocks depend on how they were made");
    }
    let mut copy = State::genesis(Shard::WHOLE);
    runs[0].blocks.iter().for_each(|block| copy.apply_all(block.writes.iter()));
    assert_eq!(Serial::resume(copy).root(), serial.root(), "seed {seed}: the blocks lead to another state");
    runs.into_iter().next_back().unwrap()
}

fn workload_log(params: Params, count: usize) -> Vec<Transaction> {
    let workload = Workload::new(params);
    workload.setup().chain(workload.traffic().take(count)).collect()
}

#[test]
fn hostile_traffic_gives_the_serial_results_with_stale_traces_and_with_none() {
    let (mut overlapped, mut ahead, mut sources) = (0, 0, Vec::new());
    for seed in 0..24 {
        let log = conflict::random(seed, 6000);
        let traces = if seed % 3 == 0 { Vec::new() } else { traces(&log, 0.02, seed) };
        let run = check(&log, &traces, seed);
        overlapped += run.totals.overlapped;
        ahead += run.totals.lookahead_runs;
        sources.extend(run.sources);
    }
    assert!(overlapped > 1000 && ahead > 100, "a path was hardly taken: {overlapped} {ahead}");
    assert!(sources.contains(&Source::Validated) && sources.iter().any(|it| matches!(it, Source::Rerun(_))));
}

#[test]
fn hostile_traffic_of_level_4_gives_the_serial_results() {
    for seed in 0..8 {
        let log = conflict::level_4(seed, 6000);
        check(&log, &if seed % 3 == 0 { Vec::new() } else { traces(&log, 0.02, seed) }, seed);
    }
}

/// With fewer changes to records, more traces survive to meet the balances that earlier transactions have changed.
#[test]
fn hostile_movements_between_rare_changes_to_records_give_the_serial_results() {
    for seed in 0..24 {
        let mut random = SmallRng::seed_from_u64(seed);
        let log = conflict::random(seed, 8000).into_iter().enumerate();
        let log = log
            .filter(|(place, it)| *place < 300 || !it.movements().is_empty() || random.random_ratio(1, 10));
        let log = Vec::from_iter(log.map(|(_, transaction)| transaction));
        check(&log, &traces(&log, 0.02, seed), seed);
    }
}

#[test]
fn looking_ahead_takes_no_more_rounds_for_transactions_that_came_in_small_batches() {
    let workload = Workload::new(Params::named("storm", 70_000, 5));
    let (mut serial, traffic) = (Serial::new(), Vec::from_iter(workload.traffic().take(3000)));
    serial.execute_all(&Vec::from_iter(workload.setup()));
    let before = serial.state().clone();
    serial.execute_all(&traffic);
    let rounds = |batch_size: usize, gathers: bool| {
        let (mut book, mut waiting) = (Book::new(before.clone()), Waiting::after(Seq(0)));
        let mut engine = Engine::new(Workers::simulated(8.try_into().unwrap(), 0));
        traffic.chunks(batch_size).for_each(|batch| waiting.push(batch.to_vec()));
        while !waiting.front().is_empty() {
            waiting.gather(if gathers { engine.horizon() } else { 0 });
            let first = waiting.seqs().start;
            let executed = engine.step(&mut book, first, waiting.front()).executed as u64;
            waiting.pass(Seq(first.0 + executed - 1), &mut Vec::new());
        }
        assert!(book.whole().writes().eq(serial.state().writes()));
        engine.totals().lookahead_rounds
    };
    let [together, gathered, apart] = [rounds(traffic.len(), false), rounds(130, true), rounds(130, false)];
    assert!(gathered <= together + together / 50 && gathered < apart, "{together} {gathered} {apart}");
}

#[test]
fn every_workload_gives_the_serial_results() {
    for (seed, name) in (1..).zip(["close", "plain", "flat", "chain", "storm", "storm-groups"]) {
        let log = workload_log(Params { param: Some(20), ..Params::named(name, 70_000, seed) }, 10_000);
        check(&log, &traces(&log, 0.02, seed), seed);
    }
}

#[test]
fn rules_that_each_read_the_last_ones_charge_are_still_run_side_by_side_and_seldom_in_vain() {
    let run =
        check(&workload_log(Params { param: Some(250), ..Params::named("storm", 2000, 5) }, 2000), &[], 5);
    let (needed, ahead) = (run.sources.len() as u64, run.totals.lookahead_runs);
    assert!(ahead > needed / 2 && ahead < needed * 5 / 4, "{ahead} were run ahead, and {needed} needed");
    // One trade in three changes the balance that they all read. A round that ended there would run three calls.
    let rounds = run.totals.lookahead_rounds;
    assert!(ahead > 8 * rounds, "{ahead} were run ahead, in {rounds} rounds");
}

#[test]
fn another_nodes_block_finishes_an_entry_that_is_any_part_of_the_way_executed() {
    let log = conflict::random(6, ENTRY);
    let whole = check(&log, &[], 6);
    for done in [0, 1, 300, 511, 512, 513, 1024, ENTRY - 1] {
        let (mut book, mut executed) = (genesis(), 0);
        let mut engine = Engine::new(Workers::simulated(3.try_into().unwrap(), 6));
        engine.switched_at = Some(Seq(log.len() as u64 / 2));
        engine.blocks_switched_at = Some(Seq(0));
        while executed < done {
            executed += engine.step(&mut book, Seq(executed as u64 + 1), &log[executed..done]).executed;
        }
        engine.apply(&mut book, &whole.blocks[0].writes);
        assert!(book.whole().writes().eq(whole.state.writes()), "after {done} transactions");
    }
}

#[test]
fn costly_rules_that_seldom_lack_a_trace_are_run_in_their_turn() {
    let log = workload_log(Params::named("close", 2000, 8), 10_000);
    let run = check(&log, &traces(&log, 0.005, 8), 8);
    let untraced = run.sources.iter().filter(|&&source| source != Source::Validated).count();
    assert!(untraced > 10 && run.totals.lookahead_rounds == 0, "{untraced}, {:?}", run.totals);
}
