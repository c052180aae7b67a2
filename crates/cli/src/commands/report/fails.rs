//! A day's fails: the instructions that were due by its close, and still open.

use std::{fs::File, path::Path};

use anyhow::Context;
use keelhaul_clearing::{AccountId, AssetId, Date};
use keelhaul_client::{Client, Code, Failure, rpc::InstructionRecord};

use crate::sheet::{Names, Report, first_cells};

pub const COLUMNS: &[&str] = &[
    "instruction",
    "reference",
    "seller",
    "buyer",
    "asset",
    "quantity",
    "cash",
    "cash_amount",
    "settle_date",
    "age",
    "reason",
    "short_account",
    "short_asset",
    "shortfall",
];

/// Gives how many there are, or else the venue's word that it has no record, or cannot read it now. A holiday was `closed_on`
/// the business day before it.
pub async fn write(
    client: &Client,
    date: Date,
    closed_on: Date,
    names: &Names,
    file: &mut Report<'_>,
) -> anyhow::Result<Result<u64, Failure>> {
    let (mut count, mut after) = (0, None);
    loop {
        let page = match client.instructions_at_close(date, after).await {
            Err(failure) if matches!(failure.code, Code::NotFound | Code::Unavailable) => {
                return Ok(Err(failure));
            }
            page => page?,
        };
        let rows = page.instructions.into_iter().filter_map(|it| row(it, date, closed_on, names).transpose());
        let rows = rows.collect::<anyhow::Result<Vec<_>>>()?;
        count += rows.len() as u64;
        file.rows(&rows)?;
        after = page.next;
        if after.is_none() {
            return Ok(Ok(count));
        }
    }
}

/// Whether a file's first fail shows that it was written for a date.
pub fn are_of(path: &Path, date: Date) -> bool {
    let date_in_file = || {
        let file = File::open(Some(path).filter(|it| it.is_file())?).ok()?;
        let [due, age] = first_cells(file, &["settle_date", "age"])?;
        due.parse::<Date>().ok()?.0.checked_add(age.parse().ok()?)
    };
    date_in_file() == Some(date.0)
}

/// One that was not yet due at the close has none.
fn row(
    it: InstructionRecord,
    date: Date,
    closed_on: Date,
    names: &Names,
) -> anyhow::Result<Option<[String; COLUMNS.len()]>> {
    let due: Date = it.settle_date.parse().map_err(anyhow::Error::msg)?;
    let Some(age) = date.0.checked_sub(due.0).filter(|_| due <= closed_on) else { return Ok(None) };
    let (asset, account) = (AssetId(it.asset), |id| names.accounts.name(AccountId(id)));
    let cash =
        names.assets.terms(asset).and_then(|it| it.cash).context("an instruction's asset is unknown")?;
    let short = it.shortfall_asset.map(AssetId).zip(it.shortfall);
    Ok(Some([
        format!("{}/{}/{}", it.seller, it.buyer, it.r#ref),
        it.reference.unwrap_or_default(),
        account(it.seller),
        account(it.buyer),
        names.assets.name(asset),
        names.amount(asset, it.quantity.into()),
        names.assets.name(cash),
        names.amount(cash, it.cash_amount.into()),
        it.settle_date,
        age.to_string(),
        it.waiting_for.unwrap_or("ready".into()),
        it.shortfall_account.map(account).unwrap_or_default(),
        short.map(|(asset, _)| names.assets.name(asset)).unwrap_or_default(),
        short.map(|(asset, amount)| names.amount(asset, amount.into())).unwrap_or_default(),
    ]))
}
