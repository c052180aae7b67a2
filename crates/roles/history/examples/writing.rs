//! What it costs to store a workload's traffic and merge its index, in processor time and in bytes.
//!
//!     cargo run --release -p keelhaul-history --example writing -- FOLDER --accounts 30000000
//!
//! The first run executes the transactions, and keeps their bundles in the folder for later runs. Each is a request of
//! its own, with an id. The set-up's issues are left out of the history, as they would take longer than the traffic.

use std::{
    fs, io,
    path::PathBuf,
    thread,
    time::{Duration, Instant},
};

use clap::Parser;
use keelhaul_clearing::{Note, Operation, Packer, Seq, Transaction, View};
use keelhaul_history::Historian;
use keelhaul_protocol::{
    Report, RequestId, Timestamp,
    brokers::Brokers,
    history::{ExecutedBundle, Particulars},
    log::Reference,
};
use keelhaul_state::Serial;
use keelhaul_store::{Location, Owner, Store, VenueStore};
use keelhaul_workload::{Name, Params, Workload};
use rand::{Rng, SeedableRng, distr::SampleString};
use rand_chacha::ChaCha8Rng;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// What a gateway gathers in a millisecond of the burst.
const BUNDLE_TRANSACTIONS: usize = 150;

#[derive(Parser)]
struct Args {
    /// Where the bundles and the store are kept
    folder: PathBuf,
    #[arg(long, default_value_t = 6_000_000)]
    transactions: usize,
    #[arg(long, default_value = "national")]
    workload: Name,
    /// Give each transaction a random reference of 20 characters
    #[arg(long)]
    references: bool,
    #[command(flatten)]
    params: Params,
}

/// The bundles of the set-up, and those of the traffic.
fn execute(workload: &Workload, count: usize) -> [Vec<ExecutedBundle>; 2] {
    let (mut serial, mut rng, mut first) = (Serial::new(), ChaCha8Rng::seed_from_u64(1), Seq(1));
    let mut execute = |source: &mut dyn Iterator<Item = Transaction>| {
        let (mut bundles, mut source) = (Vec::new(), source.peekable());
        while source.peek().is_some() {
            let (time, date) = (1_799_000_000_000 + first.0 / 300, serial.state().date());
            let (mut requests, mut transactions, mut outcomes, mut details, mut brokers): (
                Packer<_>,
                Packer<_>,
                Packer<_>,
                Packer<_>,
                Packer<_>,
            ) = Default::default();
            for transaction in source.by_ref().take(BUNDLE_TRANSACTIONS) {
                let (outcome, detail) = serial.execute_in_detail(&transaction);
                if !matches!(transaction.operation, Operation::Issue { .. }) {
                    detail.into_iter().for_each(|detail| details.push(&(outcomes.count(), detail)));
                    let id = RequestId::new(time - rng.random_range(0..4), rng.random());
                    requests.push(&(1, Some(Reference::Id(transaction.by, id))));
                    brokers.push(&Brokers::of(&transaction, outcome.status, serial.state()));
                    transactions.push(&transaction);
                    outcomes.push(&outcome);
                }
            }
            if outcomes.count() > 0 {
                let next = Seq(first.0 + u64::from(outcomes.count()));
                bundles.push(ExecutedBundle {
                    first: std::mem::replace(&mut first, next),
                    time: Timestamp(time),
                    requests: requests.take(),
                    transactions: transactions.take(),
                    notes: Default::default(),
                    outcomes: outcomes.take(),
                    brokers: brokers.take(),
                    particulars: Particulars { date, details: details.take() },
                    revocation_count: 0,
                });
            }
        }
        bundles
    };
    [execute(&mut workload.setup()), execute(&mut workload.traffic().take(count))]
}

/// Stores the bundles, and waits for the merges.
fn store_all(
    historian: &mut Historian,
    bundles: Vec<ExecutedBundle>,
    began: Instant,
) -> io::Result<Duration> {
    let (last, feeding) = (bundles.last().map_or(Seq(0), ExecutedBundle::last), Instant::now());
    let (mut bundles, mut fed, mut storing) = (bundles.into_iter(), historian.stored(), None);
    let mut quiet = (Instant::now(), processor_seconds("/proc/self"));
    loop {
        while let Some(wanted) = historian.wanted() {
            // It keeps no history against which to confirm the store's.
            if wanted <= fed {
                historian.set_held(Seq(wanted.0 + 1)..Seq(u64::MAX));
                continue;
            }
            let Some(bundle) = bundles.next() else { break };
            fed = bundle.last();
            historian.feed(vec![bundle])?;
            historian
                .wanted_annex()
                .into_iter()
                .for_each(|it| historian.feed_annex(it, fed, Default::default()));
        }
        historian.advance(last, |seq| Some(last).filter(|_| seq <= last), began.elapsed());
        thread::sleep(Duration::from_millis(2));
        if historian.stored() == last {
            let storing = *storing.get_or_insert(feeding.elapsed());
            if quiet.0.elapsed() > Duration::from_millis(500) {
                let now = (Instant::now(), processor_seconds("/proc/self"));
                if now.1 - std::mem::replace(&mut quiet, now).1 < 0.04 {
                    return Ok(storing);
                }
            }
        }
    }
}

fn processor_seconds(task: &str) -> f64 {
    let stat = fs::read_to_string(format!("{task}/stat")).unwrap_or_default();
    stat.split(' ').skip(13).take(2).flat_map(str::parse::<f64>).sum::<f64>() / 100.0
}

/// The processor time of the whole process, and of each thread that lasts and whose name begins so.
fn readings() -> [f64; 3] {
    let of = |name| {
        let tasks = fs::read_dir("/proc/self/task").into_iter().flatten().flatten().map(|it| it.path());
        let named =
            tasks.filter(|it| fs::read_to_string(it.join("comm")).is_ok_and(|it| it.starts_with(name)));
        named.map(|task| processor_seconds(&task.to_string_lossy())).sum()
    };
    [processor_seconds("/proc/self"), of("history-writer"), of("history-merger")]
}

fn main() -> io::Result<()> {
    let Args { folder, transactions, workload, references, params } = Args::parse();
    let (kept, store) = (folder.join("bundles"), folder.join("store"));
    if !kept.exists() {
        let bundles =
            execute(&Workload::new(Params { name: workload, param: Some(1), ..params }), transactions);
        fs::create_dir_all(&folder)?;
        fs::write(&kept, postcard::to_stdvec(&bundles).map_err(io::Error::other)?)?;
    }
    let [setup, mut traffic]: [Vec<ExecutedBundle>; 2] =
        postcard::from_bytes(&fs::read(kept)?).map_err(io::Error::other)?;
    let rng = &mut ChaCha8Rng::seed_from_u64(2);
    for bundle in traffic.iter_mut().filter(|_| references) {
        let texts = (0..bundle.outcomes.len()).map(|_| rand::distr::Alphanumeric.sample_string(rng, 20));
        bundle.notes = Vec::from_iter(texts).iter().map(|text| Note::new(Some(&text[..]), None)).collect();
    }
    let count = traffic.iter().map(|bundle| bundle.outcomes.len()).sum::<usize>() as f64;

    _ = fs::remove_dir_all(&store);
    let owner = Owner { venue: "writing".to_owned(), generation: 0, key: [0; 32] };
    let store = VenueStore::new(keelhaul_store::make(&Location::Folder(store))?, owner);
    store.found()?;
    let (mut historian, began) = (Historian::new(store.clone(), 0, Duration::from_secs(1)), Instant::now());
    let sizes = || {
        let folders = ["transactions", "legs", "index/lines", "index/references", "index/holdings", "index"];
        folders.map(|it| (it, store.list(it).into_iter().flatten().map(|it| it.size).sum::<u64>() as f64))
    };
    store_all(&mut historian, setup, began)?;
    let (before, sizes_before) = (readings(), sizes());
    let storing = store_all(&mut historian, traffic, began)?;
    let after = readings();
    let [all, writer, merger] = std::array::from_fn(|it| (after[it] - before[it]) * 1e6 / count);
    let merges = historian.report(Report::healthy()).metric("history_merges_total");
    println!("stored {:.0} a second, and made {merges} merges", count / storing.as_secs_f64());
    println!(
        "µs a transaction: {all:.2} in all, {writer:.2} on the writer's thread, {merger:.2} on the mergers'"
    );
    for ((folder, after), (_, before)) in sizes().into_iter().zip(sizes_before) {
        println!("{folder}/: {:.1} bytes written a transaction", (after - before) / count);
    }
    Ok(())
}
