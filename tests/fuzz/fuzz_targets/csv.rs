//! No bytes make a reader of CSV panic. And if a file and a prefix of it are both read, the prefix has its first transactions.
//!
//! Start from `examples/day/*.csv` and `crates/cli/tests/sheets/*.csv`. The command line is no library, so the reader's files
//! are compiled here.

#![no_main]
#![allow(dead_code, reason = "what writes files or asks the venue is not fuzzed")]

#[path = "../../../crates/cli/src/sheet/accounts.rs"]
mod accounts;
#[path = "../../../crates/cli/src/sheet/books.rs"]
mod books;
#[path = "../../../crates/cli/src/sheet/calendar.rs"]
mod calendar;
#[path = "../../../crates/cli/src/sheet/cells.rs"]
mod cells;
#[path = "../../../crates/cli/src/sheet/claims.rs"]
mod claims;
#[path = "../../../crates/cli/src/sheet/dates.rs"]
mod dates;
#[path = "../../../crates/cli/src/sheet/doubts.rs"]
mod doubts;
#[path = "../../../crates/cli/src/sheet/fields.rs"]
mod fields;
#[path = "../../../crates/cli/src/sheet/header.rs"]
mod header;
#[path = "../../../crates/cli/src/sheet/members.rs"]
mod members;
#[path = "../../../crates/cli/src/sheet/records.rs"]
mod records;
#[path = "../../../crates/cli/src/sheet/rows.rs"]
mod rows;
#[path = "../../../crates/cli/src/sheet/transactions.rs"]
mod transactions;

use keelhaul_amounts as amounts;
use keelhaul_clearing::{BrokerId, Transaction, json};

/// The claims' lookups name this, and no venue is asked here.
mod cluster {
    use keelhaul_client::Failure;

    pub fn if_seen<T>(answer: Result<T, Failure>) -> Result<Option<T>, Failure> {
        answer.map(Some)
    }
}

#[derive(Clone)]
pub struct Names {
    assets: amounts::Catalog,
    accounts: accounts::Accounts,
}

const NAMES: &str = "name,account\nAlder,10\nSmith,11\nSmithson,12\nBirch,20\nJones,21\n";
const LISTINGS: [&str; 4] = [
    r#""asset":1,"symbol":"EUR","kind":"cash","decimals":2"#,
    r#""asset":7,"symbol":"EURC","kind":"cash","decimals":0"#,
    r#""asset":8,"symbol":"F","kind":"fund","decimals":3,"cash":1,"issuer":10,"price":1"#,
    r#""asset":9,"symbol":"PORT31","kind":"fund","decimals":2,"cash":1,"issuer":10,"price":1"#,
];

static KNOWN: std::sync::LazyLock<Names> = std::sync::LazyLock::new(|| {
    let mut assets = amounts::Catalog::default();
    for terms in LISTINGS {
        let listing = format!(r#"{{"op":"list_asset","by":0,{terms}}}"#);
        assets.learn(&json::parse(listing.as_bytes(), None).unwrap());
    }
    Names { assets, accounts: accounts::Accounts::read(NAMES.as_bytes()).unwrap() }
});

fn read(file: &[u8]) -> anyhow::Result<Vec<Transaction>> {
    let lines = transactions::read(file, KNOWN.clone(), Some(BrokerId::VENUE), |_, _| Ok(()))?;
    lines.map(|line| Ok(line?.transaction)).collect()
}

libfuzzer_sys::fuzz_target!(|file: &[u8]| {
    _ = accounts::Accounts::read(file);
    _ = books::read_books(file, &KNOWN);
    _ = calendar::Calendar::read(file);
    let Some(whole) = read(file).ok().filter(|it| !it.is_empty()) else { return };
    for end in file.len().saturating_sub(24)..file.len() {
        assert!(read(&file[..end]).ok().is_none_or(|first| whole.starts_with(&first)), "cut at {end}");
    }
});
