//! What a broker's own books say that its accounts hold.

use std::{collections::BTreeMap, io::Read};

use anyhow::{Context, ensure};
use keelhaul_clearing::{AccountId, AssetId};

use super::{
    Names,
    fields::{Fields, SMALLEST_UNITS, in_smallest_units},
    header::Layout,
    rows::{Rows, is_plain_word},
};
use crate::amounts::Measure;

pub type Books = BTreeMap<(AccountId, AssetId), u64>;

/// Reads the columns `account`, `asset` and `amount`. Others are ignored.
pub fn read_books(file: impl Read, names: &Names) -> anyhow::Result<Books> {
    // One wrong name does not make a row a title.
    let could_be_row = |fields: Fields<'_>| {
        let cells = ["account", "asset", "amount"].map(|it| fields.get(it));
        let [Some(account), Some(asset), Some(_)] = cells else { return false };
        names.accounts.find(account).is_ok() || names.assets.find(asset).is_ok()
    };
    let required = &["account", "asset", "amount"];
    let mut rows =
        Rows::open(file, Layout { required, allows: |_| true, could_be_row: Box::new(could_be_row) })?;
    let mut books = Books::new();
    while rows.advance()? {
        let cell = |column| rows.cells().find(|it| it.0 == column).map(|it| it.1).context("is missing");
        let account = cell("account").and_then(|it| names.accounts.find(it));
        let account = account.with_context(|| rows.describe("account"))?;
        let asset =
            cell("asset").and_then(|it| names.assets.find(it)).with_context(|| rows.describe("asset"))?;
        let unit = || names.assets.unit(asset, Measure::Quantity);
        let amount = cell("amount").and_then(|it| in_smallest_units(it).unwrap_or_else(|| unit()?.parse(it)));
        let amount = amount.with_context(|| rows.describe("amount"))?;
        rows.ensure_no_spill(
            |column, cells| column == "amount" && unit().is_ok_and(|unit| cells.could_be_halves(unit)),
            |column, cell| column == "asset" && is_plain_word(cell, &names.accounts),
            |column| required.contains(&column),
        )?;
        rows.ensure_whole(|column, begun| match column {
            "account" => names.accounts.could_change(begun),
            "asset" => names.assets.symbols().any(|it| begun.could_become(it)),
            "amount" => begun.bare().is_some_and(|it| {
                !it.ends_with(SMALLEST_UNITS) && unit().is_ok_and(|unit| unit.could_grow(it))
            }),
            _ => false,
        })?;
        let is_new = books.insert((account, asset), amount).is_none();
        ensure!(is_new, "line {}: an earlier row has this account and this asset", rows.line());
    }
    Ok(books)
}
