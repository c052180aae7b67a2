//! The engine on real threads, against one transaction at a time, which is what `keelhaul replay` runs.

use keelhaul_clearing::{
    AccountId, Amount, AssetId, BrokerId, Movement, Operation, Outcome, RuleId, Rules, Seq, Shard,
    Transaction, View, answer, execute,
};
use keelhaul_engine::{Engine, Executed, Job, Source, Totals, Workers};
use keelhaul_protocol::speculation::{ReadSet, Trace};
use keelhaul_rule_engine::Runner;
use keelhaul_rules::{Arguments, Verdict};
use keelhaul_state::{Serial, State};
use keelhaul_workload::{Params, Workload, conflict};
use rand::{Rng, SeedableRng, rngs::SmallRng};

/// Transactions in an entry of the log. It is packed in three pieces, and seldom ends where a wave does.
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
        let (seq, arguments) = (self.seq, *arguments);
        self.traces.push(Trace { seq, rule, arguments, read_set, verdict: run.verdict, cost: run.cost });
        run.verdict
    }
}

/// Traces from a state that now and then misses a transaction, so that some are stale and some are lacking.
fn traces(log: &[Transaction], seed: u64) -> Vec<Trace> {
    let (mut state, mut random) = (State::genesis(Shard::WHOLE), SmallRng::seed_from_u64(seed));
    let mut tracer = Tracer { runner: Runner::new(), seq: Seq(0), traces: Vec::new() };
    for transaction in log {
        tracer.seq.0 += 1;
        if transaction.movements().is_empty() || random.random_ratio(49, 50) {
            execute(transaction, &mut state, &mut tracer);
        }
    }
    tracer.traces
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
        let mut state = State::genesis(Shard::WHOLE);
        let mut engine = Engine::new(&state, Workers::threads(threads.try_into().unwrap()).unwrap(), 2);
        traces
            .chunk_by(|a, b| a.seq.0 / 50 == b.seq.0 / 50)
            .for_each(|it| engine.traces.admit(&it.iter().collect()));
        let (mut random, mut done, mut offered) = (SmallRng::seed_from_u64(seed), 0, 0);
        let (mut blocks, mut sources) = (Vec::new(), Vec::new());
        while done < log.len() {
            // Now and then it takes back what it offered before, as a resolver does when a chunk turns out to be out.
            let longest = [3, 30, 300, 3000][random.random_range(0..4)];
            let start = if random.random_ratio(1, 20) || offered > done + 3000 { done } else { offered };
            offered = log.len().min(start.max(done) + random.random_range(1..=longest));
            let runs = vec![ENTRY; done / ENTRY - blocks.len()];
            let mut jobs_done = [0; 3];
            let jobs = jobs_done.iter_mut().map(|count| -> Job { Box::new(|| *count += 1) }).collect();
            let step = engine.step(&mut state, Seq(done as u64 + 1), &log[done..offered], &runs, jobs);
            assert_eq!(jobs_done, [1; 3]);
            sources.extend(step.calls.iter().map(|call| call.source));
            done += step.executed;
            blocks.extend(step.packed);
            if random.random_ratio(1, 4) || done == log.len() {
                blocks.extend(engine.pack(&vec![ENTRY; done / ENTRY - blocks.len()]));
            }
        }
        blocks.extend(engine.pack(&[done % ENTRY]));
        Run { blocks, state, totals: engine.totals(), sources }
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
    let (mut followed, mut void, mut ahead, mut sources) = (0, 0, 0, Vec::new());
    for seed in 0..24 {
        let log = conflict::random(seed, 6000);
        let traces = if seed % 3 == 0 { Vec::new() } else { traces(&log, seed) };
        let run = check(&log, &traces, seed);
        followed += run.totals.plans_followed;
        void += run.totals.plans_void;
        ahead += run.totals.lookahead_runs;
        sources.extend(run.sources);
    }
    assert!(
        followed > 1000 && void > 1000 && ahead > 100,
        "a path was hardly taken: {followed} {void} {ahead}"
    );
    assert!(sources.contains(&Source::Validated) && sources.iter().any(|it| matches!(it, Source::Rerun(_))));
}

/// With fewer changes to records, more plans survive to meet the balances that earlier ones have changed.
#[test]
fn hostile_movements_between_rare_changes_to_records_give_the_serial_results() {
    for seed in 0..24 {
        let mut random = SmallRng::seed_from_u64(seed);
        let log = conflict::random(seed, 8000).into_iter().enumerate();
        let log = log
            .filter(|(place, it)| *place < 300 || !it.movements().is_empty() || random.random_ratio(1, 10));
        let log = Vec::from_iter(log.map(|(_, transaction)| transaction));
        check(&log, &traces(&log, seed), seed);
    }
}

#[test]
fn every_workload_gives_the_serial_results() {
    for (seed, name) in (1..).zip(["close", "plain", "flat", "chain", "storm", "storm-groups"]) {
        let log = workload_log(Params { param: Some(20), ..Params::named(name, 70_000, seed) }, 10_000);
        check(&log, &traces(&log, seed), seed);
    }
}

#[test]
fn a_hot_account_that_is_nearly_empty_voids_no_plan() {
    let mut log = workload_log(Params { house_holding: 2_000_000, ..Params::named("plain", 2000, 3) }, 0);
    let workload = Workload::new(Params::named("plain", 2000, 3));
    let is_with_maker = |transaction: &Transaction| matches!(transaction.operation, Operation::Move(it) if it.accounts().any(|id| id == AccountId(1)));
    let setup = log.len() as u64;
    log.extend(workload.traffic().filter(is_with_maker).take(20_000));
    let run = check(&log, &[], 3);
    let failed =
        run.blocks.iter().flat_map(|block| block.outcomes.iter()).filter(|it| it.amount == Amount(0));
    assert!((5000..15_000).contains(&failed.count()), "the order must decide who is paid");
    assert!(run.totals.plans_followed > 15_000 && run.totals.plans_void < setup + 3000, "{:?}", run.totals);
}

#[test]
fn a_deposit_of_cash_is_seen_by_the_rest_of_its_wave_and_voids_no_plan() {
    let mut log = workload_log(Params::named("plain", 2000, 4), 0);
    let setup = log.len() as u64;
    let (asset, amount) = (AssetId(1), Amount(1 << 40));
    for account in 3..1500 {
        let deposit = Operation::Issue { asset, first: AccountId(account), count: 1, amount };
        let payment = Movement::Transfer { from: AccountId(account), to: AccountId(1), asset, amount };
        log.extend(
            [deposit, Operation::Move(payment), Operation::Move(payment)]
                .map(|operation| Transaction { by: BrokerId::VENUE, operation }),
        );
    }
    let totals = check(&log, &[], 4).totals;
    assert!(totals.plans_followed > 2000 && totals.plans_void <= setup + 1500, "{totals:?}");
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
        let (mut state, mut executed) = (State::genesis(Shard::WHOLE), 0);
        let mut engine = Engine::new(&state, Workers::simulated(3.try_into().unwrap(), 6), 2);
        while executed < done {
            executed +=
                engine.step(&mut state, Seq(executed as u64 + 1), &log[executed..done], &[], vec![]).executed;
        }
        engine.apply(&mut state, &whole.blocks[0].writes);
        assert!(state.writes().eq(whole.state.writes()), "after {done} transactions");
    }
}

/// The planners read a copy of the records, which must follow the state however that came to change.
#[test]
fn waves_after_another_nodes_block_or_a_restart_give_the_serial_results() {
    for seed in 0..16 {
        // A log begins with its set-up, for which nothing is planned, so half the seeds first go further in.
        let lead = if seed < 8 { 0 } else { ENTRY / 2 };
        let log = conflict::random(seed, 3 * ENTRY);
        let whole = check(&log, &[], seed);
        let mut state = State::genesis(Shard::WHOLE);
        let mut engine = Engine::new(&state, Workers::simulated(3.try_into().unwrap(), seed), 2);
        for (entry, block) in whole.blocks[..3].iter().enumerate() {
            let (mut done, end) = (entry * ENTRY, (entry + 1) * ENTRY);
            // The first two entries are left with a wave planned, and finished by other means.
            while done < end && (entry == 2 || done % ENTRY < lead || !engine.has_plans()) {
                let offered = &log[done..end.min(done + 40)];
                done += engine.step(&mut state, Seq(done as u64 + 1), offered, &[], vec![]).executed;
            }
            match (entry, seed % 2) {
                (2, _) => assert!(engine.pack(&[ENTRY])[0] == *block, "seed {seed}"),
                (_, 0) => engine.apply(&mut state, &block.writes),
                _ => {
                    state = State::genesis(Shard::WHOLE);
                    whole.blocks[..=entry].iter().for_each(|block| state.apply_all(block.writes.iter()));
                    engine.restart(&state);
                }
            }
        }
        assert!(engine.totals().plans_followed > 0, "seed {seed}");
    }
}

#[test]
fn a_new_price_voids_no_plan() {
    let params = Params { set_price_percent: 10.0, ..Params::named("plain", 70_000, 7) };
    let (setup, log) = (workload_log(params.clone(), 0).len(), workload_log(params, 20_000));
    let prices = log.iter().filter(|it| matches!(it.operation, Operation::SetPrice { .. })).count();
    let totals = check(&log, &[], 7).totals;
    assert!(
        totals.plans_followed > 15_000 && totals.plans_void < (setup + prices + 400) as u64,
        "{totals:?}"
    );
}
