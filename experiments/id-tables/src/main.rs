//! What it costs to remember the ids of the close: 80,000 requests a second from 200 brokers, for 150 s.
//!
//!     cargo run --release -p id-tables -- sorted-pages|hash-buckets|one-hash-table [scattered|national]
//!
//! `sorted-pages` is the real registry, so its time includes the rest of the fold. With `scattered`, one broker chooses
//! ids from all over the time in which they are taken. `national` is 3,000 uneven brokers, at 200,000 a second or at the rate that follows it.
//! A copy is taken every 4 s and held until the next, as an archive
//! does for a checkpoint. Times are the thread's processor time, so that a busy machine matters little.

use std::{
    collections::{BTreeMap, HashMap, VecDeque},
    sync::Arc,
    time::Duration,
};

use keelhaul_clearing::{BrokerId, Notes, Packed};
use keelhaul_protocol::{
    NodeId, RequestId, Role, Timestamp,
    log::{Bundle, Channel, Command, LogIndex, Reference, Request},
};
use keelhaul_sequencing::Registry;
use rand::Rng;
use rustix::time::{ClockId, clock_gettime};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const START_MS: u64 = 1_800_000_000_000;
const RUN_MS: u64 = 150_000;
const IDS_PER_MS: usize = 80;
const AGE_MS: u64 = 65_000;
const PERIOD_MS: u64 = 4_096;

type Key = (BrokerId, RequestId);

trait Table: Clone + Default {
    fn begin(&mut self) {}
    fn admit(&mut self, command: &Command);
}

fn contents(command: &Command) -> (u64, impl Iterator<Item = Key>) {
    let Command::Bundle(bundle) = command else { unreachable!() };
    let key = |request: &Request| match *request {
        Request::Submit { reference: Some(Reference::Id(broker, id)), .. } => (broker, id),
        _ => unreachable!(),
    };
    (bundle.time.0, bundle.requests.iter().map(key))
}

impl Table for Registry {
    fn begin(&mut self) {
        self.switch_formats();
    }

    fn admit(&mut self, command: &Command) {
        Registry::admit(self, self.position().index.next(), Default::default(), command).unwrap();
    }
}

/// A keyed hash table for each few seconds of the ids' own time, which copies share until it changes.
#[derive(Clone, Default)]
struct HashBuckets(BTreeMap<u64, Arc<HashMap<Key, u32>>>);

impl Table for HashBuckets {
    fn admit(&mut self, command: &Command) {
        let (now, keys) = contents(command);
        self.0.retain(|period, _| (period + 1) * PERIOD_MS + AGE_MS > now);
        for key in keys {
            Arc::make_mut(self.0.entry(key.1.made_at_ms() / PERIOD_MS).or_default()).entry(key).or_insert(0);
        }
    }
}

/// The obvious design: one keyed hash table, and a queue that says what to forget.
#[derive(Clone, Default)]
struct OneHashTable(HashMap<Key, u64>, VecDeque<Key>);

impl Table for OneHashTable {
    fn admit(&mut self, command: &Command) {
        let (now, keys) = contents(command);
        while let Some(old) = self.1.pop_front_if(|(_, id)| id.made_at_ms() + AGE_MS < now) {
            self.0.remove(&old);
        }
        for key in keys {
            self.0.entry(key).or_insert(0);
            self.1.push_back(key);
        }
    }
}

fn timed(work: impl FnOnce()) -> Duration {
    let now = || Duration::try_from(clock_gettime(ClockId::ThreadCPUTime)).unwrap();
    let began = now();
    work();
    now() - began
}

fn measure<T: Table>(traffic: &str, ids_per_ms: usize) {
    let (mut table, mut copy, mut rng) = (T::default(), T::default(), rand::rng());
    let channel =
        Channel { gateway: NodeId { role: Role::Gateway, index: 0 }, nonce: 0, opened: LogIndex(0) };
    let (mut total, mut longest, mut longest_copy) = (Duration::ZERO, Duration::ZERO, Duration::ZERO);
    table.begin();
    for number in 0..RUN_MS {
        let now = START_MS + number;
        let request = |_| {
            let (broker, age) = match traffic {
                "scattered" => (1, rng.random_range(0..60_000)),
                "national" => (3_000_f64.powf(rng.random()) as u16, rng.random_range(0..10)),
                _ => (rng.random_range(1..=200), rng.random_range(0..10)),
            };
            let reference = Some(Reference::Id(BrokerId(broker), RequestId::new(now - age, rng.random())));
            Request::Submit {
                reference,
                transactions: Packed::from_parts(1, Default::default()),
                notes: Notes::NONE,
                recall: None,
            }
        };
        let requests = (0..ids_per_ms).map(request).collect();
        let bundle = Bundle { requests, time: Timestamp(now), ..Bundle::new(channel, number, []) };
        let command = Command::Bundle(bundle);
        let time = timed(|| table.admit(&command));
        (total, longest) = (total + time, longest.max(time));
        if number % 4_000 == 0 {
            longest_copy = longest_copy.max(timed(|| copy = table.clone()));
        }
    }
    drop(copy);
    let status = std::fs::read_to_string("/proc/self/status").unwrap();
    let peak = status.lines().find(|line| line.starts_with("VmHWM")).unwrap_or_default();
    let each = total / (RUN_MS as u32 * ids_per_ms as u32);
    println!("{each:?} an id; longest bundle {longest:.1?}; longest copy {longest_copy:.1?}; {peak}");
}

fn main() {
    let traffic = std::env::args().nth(2).unwrap_or_default();
    let ids_per_ms =
        std::env::args().nth(3).map_or(IDS_PER_MS, |rate| rate.parse::<usize>().unwrap() / 1_000);
    match std::env::args().nth(1).as_deref() {
        Some("sorted-pages") => measure::<Registry>(&traffic, ids_per_ms),
        Some("hash-buckets") => measure::<HashBuckets>(&traffic, ids_per_ms),
        Some("one-hash-table") => measure::<OneHashTable>(&traffic, ids_per_ms),
        _ => eprintln!("say sorted-pages, hash-buckets or one-hash-table"),
    }
}
