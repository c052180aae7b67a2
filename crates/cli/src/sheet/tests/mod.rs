//! The reader gives a file's true rows, or refuses it.

mod cases;
mod properties;
mod sheets;

use std::path::Path;

use keelhaul_clearing::{BrokerId, files::Line, json};

use super::{Accounts, Names};

/// Some symbols and names begin with others.
fn names() -> Names {
    let accounts = "name,account\nSmith,10\nSmithson,11\n\"Jones, Ann\",20\nMüller,21\n";
    let mut names = Names { accounts: Accounts::read(accounts.as_bytes()).unwrap(), ..Names::default() };
    let security = r#""cash":1,"issuer":10,"price":1000000"#;
    for terms in [
        r#""asset":1,"symbol":"EUR","kind":"cash","decimals":2"#,
        r#""asset":2,"symbol":"EURC","kind":"cash","decimals":6"#,
        r#""asset":3,"symbol":"JPY","kind":"cash","decimals":0"#,
        &format!(r#""asset":4,"symbol":"GROW","kind":"fund","decimals":3,{security}"#),
        &format!(
            r#""asset":5,"symbol":"B31","kind":"bond","coupon_bps":0,"frequency":1,"maturity":"2031-01-15",{security}"#
        ),
        r#""asset":6,"symbol":"NIKKEI","kind":"fund","decimals":0,"cash":3,"issuer":10,"price":1000000"#,
    ] {
        let listing = format!(r#"{{"op":"list_asset","by":0,{terms}}}"#);
        names.assets.learn(&json::parse(listing.as_bytes(), None).unwrap());
    }
    names
}

fn read_lines(file: &[u8], names: &Names) -> anyhow::Result<Vec<Line>> {
    names.read_lines(file, Path::new("day.csv"), Some(BrokerId(1)), |_, _| Ok(()))?.collect()
}
