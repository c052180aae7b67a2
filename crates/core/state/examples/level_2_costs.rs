//! What the operations of feature level 2 take on one core, with their rows and the root, beside plain trades.
//!
//!     cargo run --release -p keelhaul-state --example level_2_costs [ACCOUNTS] [INSTRUCTIONS]
//!
//! Account 1 is the seller in 3 instructions of 10. A root is made after every 200,000 steps, as in a batch of 2 s.

use std::time::{Duration, Instant};

use keelhaul_clearing::{
    AccountId, Amount, AssetId, BrokerId, Date, Deal, InstructionId, Item, Movement, Operation, Price, Ref,
    Status, Transaction, json,
};
use keelhaul_state::Serial;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const FUND: AssetId = AssetId(2);
const BATCH_STEPS: u32 = 200_000;

fn prepare(serial: &mut Serial, fields: &str) {
    let transaction = json::parse(format!(r#"{{"op":{fields}}}"#).as_bytes(), Some(BrokerId::VENUE));
    assert_eq!(serial.execute(&transaction.expect("it is well formed")).status, Status::Ok, "{fields}");
}

fn measure(serial: &mut Serial, name: &str, transactions: impl Iterator<Item = (u16, Operation)>) {
    let mut transactions =
        transactions.map(|(by, operation)| Transaction { by: BrokerId(by), operation }).peekable();
    let (mut steps, mut executing, mut hashing) = (0, Duration::ZERO, Duration::ZERO);
    while transactions.peek().is_some() {
        let (mut batch, end) = (Vec::new(), steps + BATCH_STEPS);
        while let Some(transaction) = transactions.next_if(|_| steps < end) {
            steps += transaction.operation.steps();
            batch.push(transaction);
        }
        let began = Instant::now();
        assert!(serial.execute_all(&batch).iter().all(|outcome| outcome.status == Status::Ok), "{name}");
        let executed = Instant::now();
        serial.root();
        (executing, hashing) = (executing + (executed - began), hashing + executed.elapsed());
    }
    let status = std::fs::read_to_string("/proc/self/status").unwrap_or_default();
    let memory = status.lines().find_map(|line| line.strip_prefix("VmRSS:")).unwrap_or_default().trim();
    let [executing, hashing] = [executing, hashing].map(|time| (time / steps).as_nanos());
    println!(
        "{name:<22} {steps:>9} steps: {executing:>5} ns to execute, {hashing:>5} ns to hash, then {memory}"
    );
}

fn main() {
    let argument = |place| std::env::args().nth(place).map(|text| text.parse().expect("it is a number"));
    let (accounts, count): (u32, u32) = (argument(1).unwrap_or(2_000_000), argument(2).unwrap_or(10_000_000));
    let (serial, ranges) = (&mut Serial::new(), (1..=accounts).step_by(1_000));
    prepare(serial, r#""set_feature_level","level":2"#);
    prepare(serial, r#""list_asset","asset":1,"symbol":"C","kind":"cash""#);
    prepare(
        serial,
        r#""list_asset","asset":2,"symbol":"F","kind":"fund","cash":1,"issuer":0,"price":1000000,"fee_bps":100"#,
    );
    prepare(serial, r#""issue","asset":1,"first":0,"amount":1000000000000000000"#);
    for first in ranges.clone() {
        prepare(
            serial,
            &format!(r#""open_accounts","first":{first},"count":1000,"broker":{}"#, 1 + 2 * first / accounts),
        );
        for id in [1, 2] {
            prepare(
                serial,
                &format!(r#""issue","asset":{id},"first":{first},"count":1000,"amount":10000000000"#),
            );
            prepare(serial, &format!(r#""set_open_limit","broker":{id},"limit":1000000000"#));
        }
    }
    serial.root();

    // Broker 1 carries the sellers, and broker 2 the buyers.
    let ids = (0..u64::from(count)).map(|number| {
        let scattered = |factor: u64| (number.wrapping_mul(factor) >> 32) as u32 % (accounts / 2);
        let seller = AccountId(1 + if number % 10 < 3 { 0 } else { scattered(0x9e37_79b9_7f4a_7c15) });
        InstructionId {
            seller,
            buyer: AccountId(accounts - scattered(0xc2b2_ae3d_27d4_eb4f)),
            reference: Ref(number),
        }
    });
    let (asset, quantity, price) = (FUND, Amount(1_000), Price(1_000_000));
    let trades = ids.clone().take(2_000_000).map(|InstructionId { seller, buyer, .. }| {
        (0, Operation::Move(Movement::Trade { buyer, seller, asset, quantity, price }))
    });
    measure(serial, "trade", trades.clone());
    let deal = Deal { asset, quantity, cash_amount: quantity, settle_date: Date(0), partial: false };
    let instruct = |id| [1, 2].map(|by| (by, Operation::Instruct { id, deal: Box::new(deal), held: false }));
    measure(serial, "instruct", ids.clone().flat_map(instruct));
    let mut items = ids.map(|id| Item { id, quantity: None });
    let settles =
        std::iter::repeat_with(|| Vec::from_iter(items.by_ref().take(256))).take_while(|it| !it.is_empty());
    measure(serial, "settle", settles.map(|items| (0, Operation::settle(items))));

    for name in ["pay_holders", "pay_holders who traded"] {
        prepare(serial, r#""announce","asset":2,"record_date":"1970-01-01""#);
        prepare(serial, r#""declare","asset":2,"rate":20000000000"#);
        if name.ends_with("traded") {
            measure(serial, "trade during an event", trades.clone());
        }
        let pay = |first| (0, Operation::PayHolders { asset, first: AccountId(first), count: 1_000 });
        measure(serial, name, ranges.clone().map(pay));
    }

    prepare(serial, r#""set_asset","asset":2,"forward":true"#);
    let order =
        |id| (0, Operation::Order { account: AccountId(id), asset, cash_amount: quantity, units: Amount(0) });
    measure(serial, "order", (1..=accounts).map(order));
    measure(serial, "trade, all reserved", trades);
    prepare(serial, r#""cut_off","asset":2"#);
    prepare(serial, r#""strike","asset":2,"price":1000000"#);
    let fill = |first| (0, Operation::FillOrders { asset, first: AccountId(first), count: 1_000 });
    measure(serial, "fill_orders", ranges.map(fill));
}
