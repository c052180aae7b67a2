//! Stores a long history in a real store, and times statements and lookups on it.
//!
//!     cargo run --release -p history-scale -- file:///tmp/store --transactions 100000000
//!
//! The transactions are a workload, by default `close`, with a cheap rule, really executed. Each is a request of its own, in
//! its broker's stream, as at the close. Run again on the same store, it only asks.

use std::{
    collections::BTreeMap,
    sync::mpsc::{self, Receiver},
    thread,
    time::{Duration, Instant},
};

use clap::Parser;
use keelhaul_clearing::{AccountId, BrokerId, Notes, Operation, Packer, Seq, View};
use keelhaul_history::{Historian, Tables};
use keelhaul_protocol::{
    NodeId, Report, Role, Timestamp,
    archive::{Lookup, LookupResult},
    history::{ExecutedBundle, Particulars, StatementQuery},
    log::{Reference, StreamId},
};
use keelhaul_state::Serial;
use keelhaul_store::Location;
use keelhaul_store::{Owner, Store, VenueStore};
use keelhaul_workload::{Name, Params, Workload};
use rand::Rng;

/// What a gateway gathers in a millisecond at the close.
const BUNDLE_TRANSACTIONS: usize = 80;
const SAMPLES: usize = 200;

#[derive(Parser)]
struct Args {
    /// The store's URL
    store: Location,
    /// How many transactions it should hold
    #[arg(long)]
    transactions: u64,
    #[arg(long, default_value = "close")]
    workload: Name,
    #[command(flatten)]
    params: Params,
}

fn stream_of(broker: BrokerId) -> StreamId {
    StreamId { broker, name: "desk-1".to_owned() }
}

fn execute(params: Params, count: u64) -> Receiver<ExecutedBundle> {
    let (sender, bundles) = mpsc::sync_channel(4096);
    thread::spawn(move || {
        let workload = Workload::new(params);
        let mut source = workload.setup().chain(workload.traffic()).take(count as usize);
        let (mut serial, mut numbers) = (Serial::new(), BTreeMap::new());
        for bundle in 0.. {
            let transactions: Vec<_> = source.by_ref().take(BUNDLE_TRANSACTIONS).collect();
            let (mut requests, mut outcomes, mut details) =
                (Packer::default(), Packer::default(), Packer::default());
            let date = serial.state().date();
            serial.state().prefetch_for(&transactions);
            for (place, transaction) in (0..).zip(&transactions) {
                let number = numbers.entry(transaction.by).and_modify(|number| *number += 1).or_insert(1);
                requests.push(&(1, Some(Reference::Stream(stream_of(transaction.by), *number))));
                let (outcome, detail) = serial.execute_in_detail(transaction);
                outcomes.push(&outcome);
                detail.into_iter().for_each(|detail| details.push(&(place, detail)));
            }
            let executed = ExecutedBundle {
                brokers: Default::default(),
                first: Seq(bundle * BUNDLE_TRANSACTIONS as u64 + 1),
                time: Timestamp(1_799_000_000_000 + bundle),
                requests: requests.take(),
                transactions: transactions.iter().collect(),
                notes: Notes::NONE,
                outcomes: outcomes.take(),
                particulars: Particulars { date, details: details.take() },
                revocation_count: 0,
            };
            if transactions.is_empty() || sender.send(executed).is_err() {
                println!("executing took {:.1} s", seconds_in("/proc/thread-self/stat"));
                return;
            }
        }
    });
    bundles
}

struct Driver {
    historian: Historian,
    /// The log's last transaction.
    last: Seq,
    /// The last one that the historian or the store has.
    fed: Seq,
    began: Instant,
}

impl Driver {
    fn step(&mut self) {
        let due = self.historian.advance(
            Seq(u64::MAX),
            |seq| Some(self.last).filter(|&last| seq <= last),
            self.began.elapsed(),
        );
        // It keeps no history of its own against which to confirm the store's.
        if let Some(wanted) = self.historian.wanted().filter(|&wanted| wanted <= self.fed) {
            self.historian.set_held(Seq(wanted.0 + 1)..Seq(u64::MAX));
        }
        thread::sleep(due.saturating_sub(self.began.elapsed()).min(Duration::from_millis(1)));
    }

    fn metric(&self, name: &str) -> u64 {
        self.historian.report(Report::healthy()).metric(name)
    }

    fn ask(&mut self, lookup: Lookup) -> LookupResult {
        self.historian.ask((NodeId { role: Role::Gateway, index: 0 }, 0), lookup, self.began.elapsed());
        loop {
            self.step();
            if let Some((_, result)) = self.historian.take_answers().pop() {
                return result;
            }
        }
    }

    /// Times a question, which gives a count to show with it.
    fn time(&mut self, what: &str, mut ask: impl FnMut(&mut Self) -> usize) {
        let (mut times, mut count, before) = (Vec::new(), 0, seconds_in("/proc/self/stat"));
        for _ in 0..SAMPLES {
            let began = Instant::now();
            count += ask(self);
            times.push(began.elapsed());
        }
        times.sort();
        let [median, p99, max] = [SAMPLES / 2, SAMPLES * 99 / 100 - 1, SAMPLES - 1].map(|place| times[place]);
        println!(
            "{what}: p50 {median:.1?}, p99 {p99:.1?}, max {max:.1?}; {:.1} ms of processor time and {} rows on average",
            (seconds_in("/proc/self/stat") - before) * 1e3 / SAMPLES as f64,
            count / SAMPLES
        );
    }

    fn lines(&mut self, account: u32, from: u64, limit: u32) -> usize {
        let (account, from, to) = (AccountId(account), Seq(from), self.historian.stored());
        match self.ask(Lookup::Statement(StatementQuery {
            account,
            from,
            to,
            limit,
            is_from_end: false,
            reader: Default::default(),
        })) {
            LookupResult::Statement(statement) => statement.lines.len(),
            other => panic!("a statement was answered with {other:?}"),
        }
    }
}

fn seconds_in(stat: &str) -> f64 {
    let stat = std::fs::read_to_string(stat).unwrap_or_default();
    stat.split(' ').skip(13).take(2).flat_map(str::parse::<f64>).sum::<f64>() / 100.0
}

/// The processor time of each of this process's threads whose name begins so.
fn processor_seconds(name: &str) -> f64 {
    let threads = std::fs::read_dir("/proc/self/task").into_iter().flatten().flatten();
    let read = |thread: &std::fs::DirEntry, file| {
        std::fs::read_to_string(thread.path().join(file)).unwrap_or_default()
    };
    let named = threads.filter(|thread| read(thread, "comm").starts_with(name));
    let ticks =
        |thread| read(&thread, "stat").split(' ').skip(13).take(2).flat_map(str::parse::<f64>).sum::<f64>();
    named.map(ticks).sum::<f64>() / 100.0
}

fn main() -> std::io::Result<()> {
    let Args { store, transactions, workload, params } = Args::parse();
    let params = Params { name: workload, param: Some(1), ..params };
    let owner = Owner { venue: "scale".to_owned(), generation: 0, key: [0; 32] };
    let store = VenueStore::new(keelhaul_store::make(&store)?, owner);
    store.found()?;
    let historian = Historian::new(store.clone(), 0, Duration::from_secs(12));
    let mut driver = Driver {
        historian,
        last: Seq(transactions),
        fed: Tables::open(&store)?.last(),
        began: Instant::now(),
    };
    while driver.historian.wanted().is_none() {
        driver.step();
    }
    if driver.historian.stored().0 < transactions {
        let bundles = execute(params.clone(), transactions);
        while driver.historian.stored().0 < transactions {
            while driver.historian.wanted().is_some()
                && let Ok(bundle) = bundles.try_recv()
            {
                driver.fed = driver.fed.max(bundle.last());
                driver.historian.feed(vec![bundle])?;
                if let Some(wanted) = driver.historian.wanted_annex() {
                    driver.historian.feed_annex(wanted, driver.fed, Default::default());
                }
            }
            driver.step();
        }
        println!("stored {transactions} transactions in {:.1?}", driver.began.elapsed());
    }
    // Merging is over when its thread has been idle for longer than replaced runs are kept.
    let mut merging = -1.0;
    while merging < processor_seconds("history-merger") - 0.1 {
        merging = processor_seconds("history-merger");
        let until = Instant::now() + Duration::from_secs(13);
        while Instant::now() < until {
            driver.step();
        }
    }
    let merging = processor_seconds("history-merger") * 1e6 / transactions as f64;
    println!("merging took {merging:.2} us of processor time a transaction");
    println!("all threads took {:.1} s", seconds_in("/proc/self/stat"));
    for folder in ["transactions", "legs", "index"] {
        let objects = store.list(folder)?;
        let bytes = objects.iter().map(|object| object.size).sum::<u64>() as f64 / transactions as f64;
        println!("{folder}/: {} objects, {bytes:.1} bytes a transaction", objects.len());
    }
    println!("{} runs in the index", driver.metric("history_index_runs"));

    let (rng, workload) = (&mut rand::rng(), Workload::new(params));
    let opened = Vec::from_iter(workload.setup().filter_map(|it| match it.operation {
        Operation::OpenAccounts { first, .. } => Some(first.0),
        _ => None,
    }));
    driver.time("an ordinary account's whole history", |driver| {
        driver.lines(opened[rng.random_range(0..opened.len())], 1, 10_000)
    });
    let traffic = Vec::from_iter(workload.traffic().take(10_000));
    let busy =
        Vec::from_iter(traffic.iter().flat_map(|it| it.named_accounts()).map(|(account, _)| account.0));
    driver.time("100 lines of a trading account's, from anywhere", |driver| {
        driver.lines(busy[rng.random_range(0..busy.len())], rng.random_range(1..transactions), 100)
    });
    driver.time("10,000 lines of the market maker's, from anywhere", |driver| {
        driver.lines(1, rng.random_range(1..transactions), 10_000)
    });
    driver.time("a lookup by reference, with its entry", |driver| {
        let (stream, min_seq) = (stream_of(BrokerId(rng.random_range(0..=200))), Seq(transactions));
        let number = rng.random_range(1..transactions / 1000);
        let LookupResult::Reference(Some(from)) =
            driver.ask(Lookup::Reference { reference: Reference::Stream(stream, number), min_seq })
        else {
            return 0;
        };
        usize::from(matches!(
            driver.ask(Lookup::Entries { from, limit: 1, min_seq, repeater: None }),
            LookupResult::Entries(_)
        ))
    });
    let status = std::fs::read_to_string("/proc/self/status")?;
    println!("{}", status.lines().find(|line| line.starts_with("VmHWM")).unwrap_or_default());
    Ok(())
}
