//! What a state root takes, from nothing and for each batch, in processor time, wall time and memory.
//!
//!     cargo run --release -p keelhaul-state --example root_costs BOOK [ACCOUNTS] [TRANSACTIONS_A_BATCH] [SEED]
//!
//! BOOK is a workload's name, which runs without its rules, or `scattered`: payments among accounts with random ids.
//! With `ROOTS_IN_SET_UP=1`, the set-up is cut into batches too, as it is when a venue is loaded.

use std::time::{Duration, Instant};

use keelhaul_clearing::{AccountId, Amount, AssetId, BrokerId, Movement, Operation, Transaction, json};
use keelhaul_state::Serial;
use keelhaul_workload::{Params, Workload};
use rand::{Rng, SeedableRng, rngs::StdRng, seq::IndexedRandom};
use rustix::time::{ClockId, clock_gettime};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const BATCHES: usize = 5;

type Transactions = Box<dyn Iterator<Item = Transaction>>;

fn by_venue(fields: &str) -> Transaction {
    json::parse(format!(r#"{{"op":{fields}}}"#).as_bytes(), Some(BrokerId::VENUE)).expect("it is well formed")
}

fn scattered(accounts: u32, seed: u64) -> (Transactions, Transactions) {
    let mut random = StdRng::seed_from_u64(seed);
    let ids = Vec::from_iter((0..accounts).map(|_| AccountId(random.random())));
    let setup = ids.clone().into_iter().flat_map(|id| {
        [
            by_venue(&format!(r#""open_accounts","first":{id},"count":1,"broker":1"#)),
            by_venue(&format!(r#""issue","first":{id},"count":1,"asset":1,"amount":"1000000""#)),
        ]
    });
    let traffic = std::iter::repeat_with(move || {
        let [from, to] = [(); 2].map(|()| *ids.choose(&mut random).expect("there are accounts"));
        let payment = Movement::Transfer { from, to, asset: AssetId(1), amount: Amount(1) };
        Transaction { by: BrokerId(1), operation: Operation::Move(payment) }
    });
    let cash = by_venue(r#""list_asset","asset":1,"kind":"cash","symbol":"USD""#);
    (Box::new([cash].into_iter().chain(setup)), Box::new(traffic))
}

fn resident_mib() -> i64 {
    let status = std::fs::read_to_string("/proc/self/status").unwrap_or_default();
    let kib =
        status.lines().find_map(|line| line.strip_prefix("VmRSS:")?.split_whitespace().next()?.parse().ok());
    kib.unwrap_or(0_i64) / 1024
}

fn measure(serial: &mut Serial, name: &str, transactions: impl Iterator<Item = Transaction>) {
    let used = || Duration::try_from(clock_gettime(ClockId::ProcessCPUTime)).expect("it is not negative");
    let (mut transactions, mut executing) = (transactions.peekable(), Duration::ZERO);
    while transactions.peek().is_some() {
        let some = Vec::from_iter(transactions.by_ref().take(4096));
        let began = used();
        serial.execute_all(&some);
        executing += used() - began;
    }
    let (memory, began, wall) = (resident_mib(), used(), Instant::now());
    let root = hex::encode(&serial.root()[..4]);
    println!(
        "{name}: executing {executing:.2?}; root {root} in {:.2?} of processor and {:.2?} of wall time; {memory} + {} MiB",
        used() - began,
        wall.elapsed(),
        resident_mib() - memory
    );
}

fn main() {
    let number =
        |place, default| std::env::args().nth(place).map_or(default, |it| it.parse().expect("a number"));
    let (accounts, batch, seed): (u32, _, _) =
        (number(2, 3_000_000), number(3, 600_000), number(4, 1).into());
    let (setup, mut traffic): (Transactions, Transactions) =
        match &*std::env::args().nth(1).expect("name a book") {
            "scattered" => scattered(accounts, seed),
            name => {
                let workload = Workload::new(Params::named(name, accounts, seed));
                let setup =
                    workload.funding().filter(|it| !matches!(it.operation, Operation::SetRule { .. }));
                (Box::new(setup), Box::new(workload.traffic()))
            }
        };
    let mut serial = Serial::new();
    if std::env::var_os("ROOTS_IN_SET_UP").is_some() {
        let mut setup = setup.peekable();
        while setup.peek().is_some() {
            measure(&mut serial, "set-up", setup.by_ref().take(batch as usize));
        }
    } else {
        measure(&mut serial, "from nothing", setup);
    }
    (0..BATCHES).for_each(|_| measure(&mut serial, "a batch", traffic.by_ref().take(batch as usize)));
}
