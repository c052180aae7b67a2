//! What a broker's own books say that its accounts hold.

use std::{collections::BTreeMap, io::Read};

use anyhow::{Context, ensure};
use keelhaul_clearing::{AccountId, AssetId};

use super::{Names, fields::SMALLEST_UNITS, rows::Rows, spills};
use crate::amounts::{Measure, Notation, parse_number};

pub type Books = BTreeMap<(AccountId, AssetId), u64>;

/// Reads the columns `account`, `asset` and `amount`. Others are ignored.
pub fn read_books(file: impl Read, names: &Names) -> anyhow::Result<Books> {
    let mut rows = Rows::open(file, "account", |_| true)?;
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
        ensure!(!could_spill(&rows), "{}: {}", rows.describe("amount"), spills::ADVICE);
        let is_new =
            books.insert((account, asset), amount.with_context(|| rows.describe("amount"))?).is_none();
        ensure!(is_new, "line {}: an earlier row has this account and this asset", rows.line);
    }
    Ok(books)
}

/// Whether the amount has no point, and the next cell could be its rest.
fn could_spill(rows: &Rows) -> bool {
    let Some((header, cells)) = rows.split_at_commas() else { return false };
    let mut from_amount = header.iter().zip(cells).skip_while(|it| it.0 != "amount");
    from_amount.next().zip(from_amount.next()).is_some_and(|((_, amount), (name, next))| {
        let is_ignored = !["account", "asset"].contains(&&**name);
        is_ignored && !amount.contains(['.', ',']) && next.starts_with(|it: char| it.is_ascii_digit())
    })
}
