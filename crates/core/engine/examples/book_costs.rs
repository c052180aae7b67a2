//! What a book costs the engine alone: memory, loading, executing, packing, and applying writes.
//!
//!     cargo run --release -p keelhaul-engine --example book_costs -- --workload national --accounts 30000000
//!
//! It takes any workload's flags. Rules are traced beforehand on a second copy of the state, so the engine only validates
//! traces, as in a cluster. That doubles the memory needed, unless `--ruled-percent 0` leaves the rules out.

use std::{
    num::NonZero,
    path::PathBuf,
    time::{Duration, Instant},
};

use clap::Parser;
use keelhaul_clearing::{Packed, RuleId, Rules, Seq, Shard, Transaction, View, Write, answer, execute};
use keelhaul_engine::{Book, Engine, Slice, Totals, Waiting, Workers};
use keelhaul_protocol::speculation::Trace;
use keelhaul_rules::{Arguments, HostCall, Verdict};
use keelhaul_state::State;
use keelhaul_workload::{Name, Params, Workload};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// A transaction of the set-up names up to 1,000 accounts, so its steps are short, to let any stall stand out.
const SETUP_STEP: usize = 32;

#[derive(Parser)]
struct Flags {
    #[arg(long, default_value = "national")]
    workload: Name,
    #[command(flatten)]
    params: Params,
    /// How many transactions follow the set-up
    #[arg(long, default_value_t = 3_000_000)]
    txs: usize,
    /// How many of them make a step and a block
    #[arg(long, default_value_t = 256)]
    step: usize,
    /// With three or more, the traffic is executed on leased values
    #[arg(long, default_value = "1")]
    cores: NonZero<usize>,
    /// How many transactions a runner executes at once
    #[arg(long, default_value_t = 256)]
    batch: usize,
    /// Make the blocks of a venue whose formats are not switched
    #[arg(long)]
    unswitched: bool,
}

/// Stands in for the executors. What a rule computes makes no difference to the validation of its trace, so it runs
/// none: each call asks three questions and charges 1.
struct Tracer {
    seq: Seq,
    traces: Vec<Trace>,
}

impl<V: View> Rules<V> for Tracer {
    fn verdict(&mut self, rule: RuleId, &arguments: &Arguments, view: &V) -> Verdict {
        let Arguments { from, to, asset, quantity, .. } = arguments;
        let questions = [
            HostCall::Class { account: to },
            HostCall::Holds { account: from, asset, amount: quantity },
            HostCall::Price { asset },
        ];
        let read_set = questions.into_iter().map(|question| (question, answer(view, question))).collect();
        let module = view.rule(rule).expect("it is installed").hash();
        let (seq, verdict, cost) = (self.seq, Verdict::Charge(1), 10_000);
        self.traces.push(Trace { seq, rule, module, arguments, read_set, verdict, cost });
        verdict
    }
}

struct Rig {
    engine: Engine,
    book: Book,
    executed: u64,
    waiting: Waiting,
    spent: Vec<Slice>,
}

#[derive(Default)]
struct Times {
    steps: Vec<Duration>,
    packing: Duration,
}

impl Rig {
    /// Makes a block of the first `count` transactions that wait.
    fn run(&mut self, count: usize, times: &mut Times) -> Packed<Write> {
        let (first, end) = (self.executed, (self.executed + count as u64).min(self.waiting.seqs().end.0 - 1));
        while self.executed < end {
            let began = Instant::now();
            self.engine.expect(&mut self.book, &self.waiting, Seq(u64::MAX));
            let front = self.waiting.front();
            let offered = &front[..front.len().min((end - self.executed) as usize)];
            self.executed +=
                self.engine.step(&mut self.book, Seq(self.executed + 1), offered).executed as u64;
            self.waiting.pass(Seq(self.executed), &mut self.spent);
            times.steps.push(began.elapsed());
        }
        let began = Instant::now();
        let mut packed = self.engine.take_runs(vec![(end - first) as usize]).pack();
        times.packing += began.elapsed();
        packed.pop().expect("one run was asked for").writes
    }

    fn trace(&mut self, transactions: &[Transaction]) {
        let mut state = self.book.whole().clone();
        let mut tracer = Tracer { seq: Seq(self.executed), traces: Vec::new() };
        for chunk in transactions.chunks(1000) {
            for transaction in chunk {
                tracer.seq.0 += 1;
                execute(transaction, &mut state, &mut tracer);
            }
            self.engine.traces.admit(&tracer.traces.drain(..).collect());
        }
    }
}

impl Times {
    fn report(mut self, name: &str, transactions: u64) {
        self.steps.sort_unstable();
        let executing: Duration = self.steps.iter().sum();
        let [each, packing] =
            [executing, self.packing].map(|time| time.as_nanos() / u128::from(transactions));
        println!(
            "{name}: {transactions} transactions in {executing:.1?}, {each} ns to execute and {packing} to pack; \
             the median step {:.0?}, the longest {:.1?}, and {} over 2 ms",
            self.steps[self.steps.len() / 2],
            self.steps[self.steps.len() - 1],
            self.steps.iter().filter(|step| step.as_millis() >= 2).count(),
        );
    }
}

fn mebibytes(field: &str) -> u64 {
    let totals = std::fs::read_to_string("/proc/self/smaps_rollup").unwrap_or_default();
    let kibibytes = totals.split_whitespace().skip_while(|&word| word != field).nth(1);
    kibibytes.and_then(|number| number.parse::<u64>().ok()).unwrap_or(0) >> 10
}

/// The nanoseconds for which this thread has run so far, and all threads.
fn processor_times() -> [u64; 2] {
    let read = |thread: PathBuf| -> Option<u64> {
        std::fs::read_to_string(thread.join("schedstat")).ok()?.split(' ').next()?.parse().ok()
    };
    let threads = std::fs::read_dir("/proc/self/task").into_iter().flatten().flatten();
    [read("/proc/thread-self".into()).unwrap_or(0), threads.filter_map(|it| read(it.path())).sum()]
}

fn main() {
    let Flags { workload: name, params, txs, step, cores, batch, unswitched } = Flags::parse();
    let workload = Workload::new(Params { name, ..params });
    let mut engine = Engine::new(Workers::threads(cores).expect("threads can be started"));
    engine.switched_at = (!unswitched).then_some(Seq(0));
    engine.blocks_switched_at = engine.switched_at;
    let (book, waiting) = (Book::new(State::genesis(Shard::WHOLE)), Waiting::after(Seq(0)));
    let (mut rig, before) =
        (Rig { engine, book, executed: 0, waiting, spent: Vec::new() }, mebibytes("Rss:"));

    let (mut setup, mut times) = (workload.setup().peekable(), Times::default());
    while setup.peek().is_some() {
        rig.waiting.push(setup.by_ref().take(SETUP_STEP).collect());
        rig.run(SETUP_STEP, &mut times);
        rig.spent.clear();
    }
    times.report("set-up", rig.executed);
    println!(
        "memory: {} MiB, and {} MiB of huge pages",
        mebibytes("Rss:") - before,
        mebibytes("AnonHugePages:")
    );

    let traffic = Vec::from_iter(workload.traffic().take(txs));
    if rig.book.catalog().rules_digest() != 0 {
        rig.trace(&traffic);
    }
    let mut times = Times::default();
    rig.engine.batch_size = (cores.get() > 2).then_some(batch);
    traffic.chunks(step).for_each(|batch| rig.waiting.push(batch.to_vec()));
    let before = processor_times();
    let blocks = Vec::from_iter((0..txs).step_by(step).map(|_| rig.run(step, &mut times)));
    let after = processor_times();
    times.report("traffic", txs as u64);
    let [own, all] = [0, 1].map(|which| (after[which] - before[which]) / txs as u64);
    println!("processor time, with packing: {own} ns on this thread, and {all} on all");
    let Totals { leased, planned, far_reads, .. } = rig.engine.totals();
    println!("leased: {leased} transactions, {planned} by their plans, with {far_reads} far reads");

    let began = Instant::now();
    blocks.iter().for_each(|writes| rig.engine.apply(&mut rig.book, writes));
    rig.book.whole();
    let [own, all] = [0, 1].map(|which| (processor_times()[which] - after[which]) / txs as u64);
    let (applying, writes) = (began.elapsed(), blocks.iter().map(Packed::len).sum::<usize>());
    // Any two versions that execute rightly print the same checksum.
    let checksum = crc32fast::hash(Packed::concat(blocks.iter()).bytes());
    println!(
        "writes: {writes} with the checksum {checksum:08x}; to apply them again {:?} a transaction, with {own} ns on this \
         thread and {all} on all",
        applying / txs as u32
    );
}
