//! `keelhaul report`. Its three readings go side by side, and no file takes its place until all are whole.

mod earlier;
mod fails;
mod movements;
mod positions;

use std::{
    fs,
    path::{Path, PathBuf},
    pin::pin,
    process::ExitCode,
};

use anyhow::Context;
use futures_util::TryStreamExt;
use keelhaul_clearing::{AssetId, BrokerId, Date};
use keelhaul_client::{
    Client, Code,
    rpc::{AccountsRequest, PositionsRequest},
};

use crate::{
    amounts::Catalog,
    cluster::ClusterArgs,
    output::{Output, ensure_apart, open_input},
    sheet::{Report, SheetArgs, read_books},
};

/// The exit codes if the venue has no record of the day's fails, and if the books differ.
const NO_FAILS: u8 = 2;
const BREAKS: u8 = 3;

/// Write a closed or past day's positions, settled totals, payments and fails, as CSV files
///
/// Exits with 2 if the venue has no record of that day's fails. It exits with 3 if all is written, and --books differs from the
/// positions.
#[derive(clap::Args)]
pub struct Args {
    /// The business date
    #[arg(value_name = "YYYY-MM-DD")]
    date: Date,
    /// The folder for positions.csv, settled.csv, payments.csv and fails.csv
    #[arg(long, value_name = "DIR")]
    out: PathBuf,
    /// Reconcile: a CSV file of your own `account`, `asset` and `amount`. Where the venue differs goes to breaks.csv
    #[arg(long, value_name = "FILE")]
    books: Option<PathBuf>,
    #[command(flatten)]
    sheet: SheetArgs,
    #[command(flatten)]
    cluster: ClusterArgs,
}

pub fn run(Args { date, out, books, sheet, cluster }: Args) -> anyhow::Result<ExitCode> {
    let paths =
        ["positions", "settled", "payments", "fails", "breaks"].map(|it| out.join(format!("{it}.csv")));
    let inputs = [Some(cluster.path()), sheet.path(), books.as_deref()];
    ensure_apart(inputs.into_iter().flatten(), paths.iter().map(PathBuf::as_path))?;
    let [positions, settled, payments, fails, breaks] = &paths;
    let mut code = None;
    cluster.run_patiently(async |client, status| {
        let at = close_of(&client, date).await?;
        let closed_on = business_day(&client, date, at).await?;
        let mut names = sheet.names(Catalog::of_all(&client).await?)?;
        let read =
            |path: &Path| read_books(open_input(path)?, &names).with_context(|| path.display().to_string());
        let books = books.as_deref().map(read).transpose()?;
        // The books may use today's decimals, but the files must stay as they were at the close.
        later_decimals(&client, at)
            .await?
            .into_iter()
            .for_each(|it| names.assets.forget_decimals(AssetId(it)));
        fs::create_dir_all(&out).with_context(|| format!("cannot create {}", out.display()))?;
        let begin = |path, columns| Report::begin(path, Output::replace, columns);
        let mut position_file = begin(positions, Report::BALANCES)?;
        let (mut settled_file, mut payment_file) =
            (begin(settled, movements::SETTLED)?, begin(payments, movements::PAYMENTS)?);
        let mut fail_file = begin(fails, fails::COLUMNS)?;
        let day = movements::Day { date, last: at, reader: BrokerId(status.broker.try_into()?) };
        let ((position_count, found), payment_count, fail_count) = tokio::try_join!(
            positions::write(&client, at, &names, books, &mut position_file),
            movements::write(&client, day, &names, &mut settled_file, &mut payment_file),
            fails::write(&client, date, closed_on, &names, &mut fail_file),
        )?;
        let leaves_any = fail_count.is_err() && fails.exists() || found.is_none() && breaks.exists();
        let before = leaves_any.then(|| earlier::fingerprint(positions)).flatten();
        [position_file, settled_file, payment_file].into_iter().try_for_each(Report::finish)?;
        let has_same_positions = before.is_some() && before == earlier::fingerprint(positions);
        say!("{date} closed with transaction {at}. Positions: {position_count}. Payments: {payment_count}.");
        match fail_count {
            Ok(count) => fail_file.finish().map(|()| say!("Fails: {count}."))?,
            Err(failure) => {
                remark!("keelhaul: {} is not written: {failure}", fails.display());
                earlier::keep(fails, has_same_positions && fails::are_of(fails, date))?;
                code = Some(if failure.code == Code::NotFound { NO_FAILS.into() } else { ExitCode::FAILURE });
            }
        }
        let Some(found) = found else { return earlier::keep(breaks, has_same_positions) };
        let mut file = begin(breaks, positions::BREAKS)?;
        file.rows(&found)?;
        file.finish()?;
        if found.is_empty() {
            say!("Your books agree with every position.");
        } else {
            say!("Positions in which your books differ: {}. They are in {}.", found.len(), breaks.display());
            code.get_or_insert(BREAKS.into());
        }
        Ok(())
    })?;
    Ok(code.unwrap_or_default())
}

/// The last transaction of a date that has closed.
async fn close_of(client: &Client, date: Date) -> anyhow::Result<u64> {
    let request = AccountsRequest { date: Some(date.to_string()), limit: Some(1), ..Default::default() };
    Ok(pin!(client.accounts(request)).try_next().await?.context("the gateway gave no page")?.at)
}

/// The assets that have got their decimals since a transaction.
async fn later_decimals(client: &Client, at: u64) -> anyhow::Result<Vec<u32>> {
    let request =
        PositionsRequest { at: Some(at), limit: Some(1), later_decimals: true, ..Default::default() };
    Ok(pin!(client.positions(request)).try_next().await?.context("the gateway gave no page")?.later_decimals)
}

/// The date itself, or for a holiday the business day before it. That is the first date with the same close.
async fn business_day(client: &Client, mut date: Date, close: u64) -> anyhow::Result<Date> {
    // A venue's first date may lie decades after the one before, so the steps double for as long as they find that close.
    let mut step = 1;
    while step > 0 {
        match date.0.checked_sub(step).map(Date) {
            Some(earlier) if close_of(client, earlier).await? == close => (date, step) = (earlier, 2 * step),
            _ => step /= 2,
        }
    }
    Ok(date)
}
