//! What an account takes in memory, and a payment in time, for one way of choosing ids.
//!
//!     cargo run --release -p keelhaul-state --example id_costs -- dense|runs|tenth|random ACCOUNTS
//!
//! The accounts are opened one by one, and have 2.5 balances on average.

use std::time::Instant;

use keelhaul_clearing::{Account, AccountId, Amount, AssetId, Leg, Shard, Write};
use keelhaul_state::{PREFETCH_BATCH, State};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

const PAYMENTS: u32 = 2_000_000;

/// Scatters numbers over all 32 bits, no two to the same place.
fn scattered(number: u32) -> u32 {
    let mixed = (number ^ number >> 16).wrapping_mul(0x85eb_ca6b);
    let mixed = (mixed ^ mixed >> 13).wrapping_mul(0xc2b2_ae35);
    mixed ^ mixed >> 16
}

fn resident_bytes() -> u64 {
    let sizes = std::fs::read_to_string("/proc/self/statm").unwrap_or_default();
    sizes.split(' ').nth(1).and_then(|pages| pages.parse().ok()).unwrap_or(0) * 4096
}

fn main() {
    let (name, accounts) =
        std::env::args().nth(1).zip(std::env::args().nth(2)).expect("give the ids and a number");
    let accounts: u32 = accounts.parse().expect("ACCOUNTS is a number");
    let id: fn(u32) -> u32 = match &*name {
        "dense" => |number| number,
        "runs" => |number| scattered(number / 100).wrapping_add(number % 100),
        "tenth" => |number| number * 10,
        "random" => scattered,
        _ => panic!("the ids are dense, runs, tenth or random"),
    };

    let (mut state, before, began) = (State::genesis(Shard::WHOLE), resident_bytes(), Instant::now());
    state.apply_all((0..accounts).flat_map(|number| {
        let account = AccountId(id(number));
        let balance = move |asset| Write::Balance { account, asset: AssetId(asset), amount: Amount(1 << 30) };
        let open = Write::Accounts { first: account, count: 1, record: Account::default() };
        std::iter::once(open).chain((0..=number % 4).map(balance))
    }));
    let (opening, bytes) = (began.elapsed() / accounts, (resident_bytes() - before) / u64::from(accounts));

    let mut random = ChaCha8Rng::seed_from_u64(1);
    let mut any = || AccountId(id(random.random_range(0..accounts)));
    let legs = Vec::from_iter((0..PAYMENTS).map(|_| Leg {
        from: any(),
        to: any(),
        asset: AssetId(0),
        amount: Amount(1),
    }));
    let began = Instant::now();
    for batch in legs.chunks(PREFETCH_BATCH) {
        state.prefetch_balances(batch.iter().flat_map(|leg| [(leg.from, leg.asset), (leg.to, leg.asset)]));
        batch.iter().for_each(|&leg| assert!(state.transfer(leg).is_some()));
    }
    let paying = began.elapsed() / PAYMENTS;
    println!(
        "{accounts} {name}: {bytes} bytes an account, {opening:?} to open and fund one, {paying:?} a payment"
    );
}
