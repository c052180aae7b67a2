//! The resolver's engine alone, on several numbers of cores: executing and packing, with no decoding and no network.
//!
//!     cargo run --release --package engine-cores -- WORKLOAD TRANSACTIONS CORES...
//!
//! Rules are traced beforehand at `param` 1, which gives the engine the same work as any other value. But `storm` has
//! no traces, and runs at its full cost. `scarce` is `plain` with a market maker that is nearly empty.

use std::time::Instant;

use keelhaul_clearing::{RuleId, Rules, Seq, Shard, Transaction, View, answer, execute};
use keelhaul_engine::{Book, Engine, STEP_MAX, Workers};
use keelhaul_protocol::speculation::{PackedTraces, ReadSet, Trace};
use keelhaul_rule_engine::Runner;
use keelhaul_rules::{Arguments, Verdict};
use keelhaul_state::State;
use keelhaul_workload::{Params, Workload};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const ACCOUNTS: u32 = 3_000_000;
const SEED: u64 = 71;
const ENTRY_TRANSACTIONS: usize = 2048;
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
        let (seq, module, arguments) =
            (self.seq, view.rule(rule).expect("it is installed").hash(), *arguments);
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

/// All that an engine is given.
struct Input {
    state: State,
    log: Vec<Transaction>,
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
    Input { state, log, chunks }
}

/// Returns the seconds that it took.
fn measure(input: &Input, engine: &mut Engine) -> f64 {
    input.chunks.iter().for_each(|chunk| engine.traces.admit(chunk));
    let (mut state, mut executed, mut packed) = (Book::new(input.state.clone()), 0, 0);
    let began = Instant::now();
    while executed < input.log.len() {
        let offered = &input.log[executed..input.log.len().min(executed + STEP_MAX)];
        let runs = vec![ENTRY_TRANSACTIONS; executed / ENTRY_TRANSACTIONS - packed];
        let runs = engine.take_runs(runs);
        packed = executed / ENTRY_TRANSACTIONS;
        engine.workers.scheduler().push(|| drop(std::hint::black_box(runs.pack())));
        engine.workers.scheduler().share();
        executed += engine.step(&mut state, Seq(executed as u64 + 1), offered).executed;
    }
    began.elapsed().as_secs_f64()
}

fn main() {
    let args: Vec<String> = std::env::args().collect();
    let (name, count) = (&args[1], args[2].parse().expect("TRANSACTIONS is a number"));
    let input = prepare(name, count);
    for cores in &args[3..] {
        // Each engine's pool takes over the thread that makes it.
        let run = || {
            let workers = Workers::threads(cores.parse().expect("CORES is a number above 0"));
            let mut engine = Engine::new(workers.expect("threads can be started"));
            let ns = measure(&input, &mut engine) * 1e9 / count as f64;
            println!("{name} cores={cores} rate={:.0} ns={ns:.0} {:?}", 1e9 / ns, engine.totals());
        };
        std::thread::scope(|scope| _ = scope.spawn(run));
    }
}
