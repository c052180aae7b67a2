//! How fast an audit follows batches that are only anchored, on each number of threads.
//!
//! The headers are made by executing one transaction at a time, so every run is also checked against that. The bodies come
//! from memory, and the rules are compiled by then.

use std::{
    fs,
    num::NonZero,
    path::PathBuf,
    time::{Duration, Instant},
};

use clap::Parser;
use keelhaul_audit::{Audit, BodySource, BodySources, speculator};
use keelhaul_base_ledger::Chain;
use keelhaul_clearing::{Outcome, Packed, Seq, Transaction};
use keelhaul_ledger_format::{BodyEncoder, CodecSegment, Notice, Signed, SigningKey, Watermarks, compose};
use keelhaul_protocol::{
    ledger::Author,
    settlement::{BatchNumber, Header},
};
use keelhaul_state::Serial;
use keelhaul_workload::{Params, Workload};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

#[derive(Parser)]
struct Args {
    #[arg(default_value = "national")]
    workload: String,
    #[arg(long, default_value_t = 3_000_000)]
    accounts: u32,
    #[arg(long, default_value_t = 1)]
    seed: u64,
    /// The transactions after the set-up
    #[arg(long, default_value_t = 3_000_000)]
    txs: usize,
    /// Those in one batch
    #[arg(long, default_value_t = 200_000)]
    batch: usize,
    /// One audit is made for each of these
    #[arg(long, value_delimiter = ',', default_value = "1,8")]
    threads: Vec<NonZero<usize>>,
    /// Also time saving to this file, and resuming from it
    #[arg(long)]
    state: Option<PathBuf>,
}

/// Seals the workload's batches. It gives their headers and bodies, and how many are of the set-up.
fn seal(args: &Args) -> (Vec<Header>, BodySources, u64) {
    let (workload, mut serial) =
        (Workload::new(Params::named(&args.workload, args.accounts, args.seed)), Serial::new());
    let (mut headers, mut bodies) = (Vec::<Header>::new(), Vec::new());
    let mut add = |transactions: &mut dyn Iterator<Item = Transaction>| {
        while let batch = Vec::from_iter(transactions.take(args.batch))
            && !batch.is_empty()
        {
            let (before, previous_root) = (headers.last().map_or(0, |header| header.last.0), serial.root());
            let body = Packed::<Transaction>::from_iter(&batch).bytes().clone();
            let outcomes = Packed::<Outcome>::from_iter(serial.execute_all(&batch));
            headers.push(Header {
                number: BatchNumber(headers.len() as u64 + 1),
                first: Seq(before + 1),
                last: Seq(before + batch.len() as u64),
                parent: headers.last().map(Header::hash).unwrap_or_default(),
                previous_root,
                root: serial.root(),
                transactions_hash: blake3::hash(&body).into(),
                results_hash: blake3::hash(outcomes.bytes()).into(),
            });
            bodies.push(body);
        }
        headers.len() as u64
    };
    let set_up = add(&mut workload.setup());
    add(&mut workload.traffic().take(args.txs));
    let source: Box<dyn BodySource> =
        Box::new(move |header: &Header| Ok(bodies.get(header.number.0 as usize - 1).cloned()));
    (headers, [("memory".to_owned(), source)].into(), set_up)
}

fn anchor(headers: &[Header]) -> Chain {
    let (mut chain, mut watermarks) = (Chain::default(), Watermarks::default());
    let key = SigningKey::derive(&[0; 32]);
    chain
        .post(Author::Archive, Notice::Key { key: key.public(), has_unsigned_past: false }.encode(), 0)
        .unwrap();
    for headers in headers.chunks(1024) {
        let payload = compose(&watermarks, headers, &BodyEncoder::new(CodecSegment::default())).unwrap();
        watermarks = payload.watermarks;
        chain.append(Signed::batches(Default::default(), payload).sign(&key, chain.head().tip())).unwrap();
        (0..4).for_each(|_| chain.tick());
    }
    chain
}

/// That of all the process's threads, which Linux counts in hundredths of a second.
fn processor_time() -> Duration {
    let stat = fs::read_to_string("/proc/self/stat").unwrap();
    stat.split(' ')
        .skip(13)
        .take(2)
        .map(|ticks| Duration::from_millis(10 * ticks.parse::<u64>().unwrap()))
        .sum()
}

/// Does some work, and gives its seconds by the clock and of the processors.
fn time(work: impl FnOnce()) -> (f64, f64) {
    let (began, used) = (Instant::now(), processor_time());
    work();
    (began.elapsed().as_secs_f64(), (processor_time() - used).as_secs_f64())
}

fn main() {
    let args = Args::parse();
    let (headers, sources, set_up) = seal(&args);
    let (mut chain, traffic_after) = (anchor(&headers), headers[set_up as usize - 1].last);
    for (run, &threads) in args.threads.iter().enumerate() {
        let audit = Audit::start(&mut chain).unwrap().with_bodies(sources.clone());
        let mut audit = audit.with_speculator(speculator(Some(threads)).unwrap());
        let (loading, _) = time(|| while audit.step().unwrap().unwrap().seq < traffic_after {});
        let (seconds, used) = time(|| while audit.step().unwrap().is_some() {});
        assert_eq!(audit.summary().checked_batches, headers.len() as u64);
        let (rate, micros) = (args.txs as f64 / seconds, used * 1e6 / args.txs as f64);
        println!(
            "{threads} threads: {rate:.0} a second, {micros:.1} µs of the processors each; set-up {loading:.1} s"
        );
        if let Some(path) = args.state.as_ref().filter(|_| run == 0) {
            let saving = time(|| audit.save(path).unwrap());
            drop(audit);
            let resuming = time(|| _ = Audit::resume(&mut chain, path).unwrap());
            let mebibytes = fs::metadata(path).unwrap().len() >> 20;
            println!(
                "a state of {mebibytes} MiB, in seconds and processor-seconds: saved {saving:.1?}, resumed {resuming:.1?}"
            );
            fs::remove_file(path).unwrap();
        }
    }
    let status = fs::read_to_string("/proc/self/status").unwrap();
    println!("{}", status.lines().find(|line| line.starts_with("VmHWM")).unwrap());
}
