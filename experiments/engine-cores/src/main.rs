//! The resolver's engine alone, on several numbers of cores: decoding, executing and packing, with no network.
//!
//!     cargo run --release --package engine-cores -- WORKLOAD TRANSACTIONS CORES...
//!
//! Rules are traced beforehand at `param` 1, which gives the engine the same work as any other value. But `storm` has
//! no traces, and runs at its full cost. `scarce` is `plain` with a market maker that is nearly empty.

use std::time::Instant;

use keelhaul_clearing::{Packed, RuleId, Rules, Seq, Shard, Transaction, View, answer, execute};
use keelhaul_engine::{Engine, Journal, WAVE_MAX, Workers};
use keelhaul_protocol::speculation::{PackedTraces, ReadSet, Trace};
use keelhaul_rule_engine::Runner;
use keelhaul_rules::{Arguments, Verdict};
use keelhaul_state::State;
use keelhaul_workload::{Params, Workload};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const ACCOUNTS: u32 = 3_000_000;
const SEED: u64 = 71;
const ENTRY_TRANSACTIONS: usize = 256;
const CHUNK_TRANSACTIONS: usize = 1000;

/// Stands in for the executors.
struct Tracer {
    runner: Runner,
    seq: Seq,
    traces: Vec<Trace>,
}

impl<V: View> Rules<V> for Tracer {
    fn verdict(&mut self, rule: RuleId, arguments: &Arguments, view: &V) -> Verdict {
        let mut read_set = ReadSet::new();
        let mut host = |question| {
            let answer = answer(view, question);
            read_set.push((question, answer));
            Some(answer)
        };
        let run = self.runner.run(rule.0, view.rule(rule).expect("it is installed"), arguments, &mut host);
        let (seq, arguments) = (self.seq, *arguments);
        self.traces.push(Trace { seq, rule, arguments, read_set, verdict: run.verdict, cost: run.cost });
        run.verdict
    }
}

/// All that an engine is given.
struct Input {
    state: State,
    entries: Vec<Packed<Transaction>>,
    chunks: Vec<PackedTraces>,
}

fn prepare(name: &str, count: usize) -> Input {
    let workload = Workload::new(match name {
        "scarce" => Params { house_holding: 2_000_000, ..Params::named("plain", ACCOUNTS, SEED) },
        "storm" => Params::named(name, ACCOUNTS, SEED),
        _ => Params { param: Some(1), ..Params::named(name, ACCOUNTS, SEED) },
    });
    let mut state = State::genesis(Shard::WHOLE);
    let mut tracer = Tracer { runner: Runner::new(), seq: Seq(0), traces: Vec::new() };
    workload.setup().for_each(|transaction| _ = execute(&transaction, &mut state, &mut tracer));
    let log: Vec<_> = workload.traffic().take(count).collect();
    let (mut traced, mut chunks) = (state.clone(), Vec::new());
    for chunk in log.chunks(CHUNK_TRANSACTIONS).filter(|_| name != "storm") {
        for transaction in chunk {
            tracer.seq.0 += 1;
            execute(transaction, &mut traced, &mut tracer);
        }
        chunks.push(tracer.traces.drain(..).collect());
    }
    let entries = log.chunks(ENTRY_TRANSACTIONS).map(|entry| entry.iter().collect()).collect();
    Input { state, entries, chunks }
}

/// Returns the seconds spent decoding, executing and packing.
fn measure(input: &Input, engine: &mut Engine) -> [f64; 3] {
    input.chunks.iter().for_each(|chunk| engine.traces.admit(chunk));
    let (mut state, mut journal) = (input.state.clone(), Journal::default());
    let (mut next, mut seconds) = (Seq(1), [0.0; 3]);
    for entries in input.entries.chunks(WAVE_MAX / ENTRY_TRANSACTIONS) {
        let began = Instant::now();
        let mut lists = Vec::from_iter(entries.iter().map(|entry| (entry, Vec::new())));
        let workers = engine.workers_for(WAVE_MAX).expect("a whole wave is worth a fork");
        workers.for_each(lists.iter_mut(), |(entry, list)| list.extend(entry.iter()));
        let mut transactions = Vec::with_capacity(WAVE_MAX);
        lists.iter_mut().for_each(|(_, list)| transactions.append(list));

        let decoded = Instant::now();
        let mut rest = &transactions[..];
        while !rest.is_empty() {
            let (count, _) = engine.execute(&mut state, &mut journal, next, rest);
            rest = &rest[count..];
            next.0 += count as u64;
        }

        let executed = Instant::now();
        std::hint::black_box(engine.pack(&mut journal, entries.iter().map(Packed::len)));
        let spent = [decoded - began, executed - decoded, executed.elapsed()];
        seconds.iter_mut().zip(spent).for_each(|(total, spent)| *total += spent.as_secs_f64());
    }
    seconds
}

fn main() {
    let args: Vec<String> = std::env::args().collect();
    let (name, count) = (&args[1], args[2].parse().expect("TRANSACTIONS is a number"));
    let input = prepare(name, count);
    for cores in &args[3..] {
        // Each engine's pool takes over the thread that makes it.
        let run = || {
            let workers = Workers::threads(cores.parse().expect("CORES is a number above 0"));
            let mut engine = Engine::new(workers.expect("threads can be started"), 4096);
            let ns = measure(&input, &mut engine).map(|seconds| seconds * 1e9 / count as f64);
            let rate = 1e9 / ns.iter().sum::<f64>();
            println!(
                "{name} cores={cores} rate={rate:.0} decode_execute_pack_ns={ns:.0?} {:?}",
                engine.totals()
            );
        };
        std::thread::scope(|scope| _ = scope.spawn(run));
    }
}
