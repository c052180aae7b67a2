//! What a broker's own books say that its accounts hold.

use std::{collections::BTreeMap, io::Read};

use anyhow::{Context, ensure};
use keelhaul_clearing::{AccountId, AssetId};

use super::{Names, fields::SMALLEST_UNITS, rows::Rows};
use crate::amounts::{Measure, Notation, parse_number};

pub type Books = BTreeMap<(AccountId, AssetId), u64>;

/// Reads the columns `account`, `asset` and `amount`. With no others, an amount that spills has nowhere to go.
pub fn read_books(file: impl Read, names: &Names) -> anyhow::Result<Books> {
    let mut rows = Rows::open(file, "account", |name| ["account", "asset", "amount"].contains(&name))?;
    let mut books = Books::new();
    while rows.advance()? {
        let cell = |column| rows.cells().find(|it| it.0 == column).map(|it| it.1).context("is missing");
        let account = cell("account").and_then(|it| names.accounts.find(it));
        let account = account.with_context(|| rows.describe("account"))?;
        let asset =
            cell("asset").and_then(|it| names.assets.find(it)).with_context(|| rows.describe("asset"))?;
        let amount = cell("amount").and_then(|cell| match cell.strip_suffix(SMALLEST_UNITS) {
            Some(number) => parse_number(number, 0, Notation::Unknown),
            None => names.assets.unit(asset, Measure::Quantity)?.parse(cell, rows.notation),
        });
        let is_new =
            books.insert((account, asset), amount.with_context(|| rows.describe("amount"))?).is_none();
        ensure!(is_new, "line {}: an earlier row has this account and this asset", rows.line);
    }
    Ok(books)
}
