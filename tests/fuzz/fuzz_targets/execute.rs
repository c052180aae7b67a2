//! Binary transactions that pass `check` can be written as JSON, and execute without a panic or an overflow.

#![no_main]

use std::sync::LazyLock;

use keelhaul_clearing::{Transaction, execute, files, json};
use keelhaul_rule_engine::{Runner};
use keelhaul_state::{Serial, State};

/// A venue with small ids and huge balances, so that short inputs get past the first checks.
static VENUE: LazyLock<State> = LazyLock::new(|| {
    let mut serial = Serial::new();
    for transaction in files::read_transactions(&include_bytes!("../../vectors/extremes.jsonl")[..]).take(40)
    {
        serial.execute(&transaction.unwrap());
    }
    serial.state().clone()
});

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| {
    let (mut state, mut runner, mut rest) = (VENUE.clone(), Runner::new(), bytes);
    while let Ok((transaction, tail)) = postcard::take_from_bytes::<Transaction>(rest) {
        rest = tail;
        let mut written = Vec::new();
        json::write(&transaction, &mut written);
        assert_eq!(
            json::parse(&written, None).ok(),
            transaction.check().is_ok().then(|| transaction.clone())
        );
        if transaction.check().is_ok() {
            execute(&transaction, &mut state, &mut runner);
        }
    }
    for (asset, record) in state.catalog().assets() {
        let held = state.balances().filter(|&(_, held, _)| held == asset).map(|(_, _, amount)| amount.0);
        assert_eq!(held.sum::<u64>(), record.supply.0);
    }
});
