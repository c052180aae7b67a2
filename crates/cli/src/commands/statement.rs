//! `keelhaul statement`. It prints each page as it comes, so a statement of any length takes little memory.

mod file;

use std::{collections::BTreeMap, fmt::Display, path::PathBuf};

use keelhaul_clearing::{AccountId, AssetId, Date, Note};
use keelhaul_client::rpc::{Statement, StatementRequest};
use keelhaul_protocol::api::{Code, Failure};

use self::file::StatementFile;
use crate::{
    amounts::{Catalog, Measure},
    cluster::ClusterArgs,
    commands::export::PageSize,
    output::{ensure_apart, print},
    sheet::SheetArgs,
};

/// A longer page gains nothing, and takes more of the broker's memory at the gateway.
const PAGE_LINES_MAX: u64 = 10_000;

/// Show an account's balances before and after a range of transactions, and every leg in between
#[derive(clap::Args)]
pub struct Args {
    /// The account
    account: u32,
    /// Only this business day. Until that has closed, the statement says that it is provisional
    #[arg(long, value_name = "YYYY-MM-DD")]
    date: Option<Date>,
    /// The first business day
    #[arg(long, value_name = "YYYY-MM-DD", conflicts_with = "date")]
    from_date: Option<Date>,
    /// The last business day
    #[arg(long, value_name = "YYYY-MM-DD", conflicts_with = "date")]
    to_date: Option<Date>,
    /// The first transaction [default: 1]
    #[arg(long, value_name = "SEQ")]
    from: Option<u64>,
    /// The generation in which --from and --to were learnt, as `status` shows it. Fail if a recovery has not kept both
    #[arg(long, value_name = "NAME")]
    generation: Option<String>,
    /// The last transaction [default: all that was acknowledged]
    #[arg(long, value_name = "SEQ")]
    to: Option<u64>,
    /// Print the answer of `GET /v1/accounts/A/statement`, with all its pages joined into one. If the account left
    /// this broker and came back, there is one for each stretch
    #[arg(long)]
    json: bool,
    /// Write it to a file, as CSV or as a web page, by the name's ending: .csv or .html
    #[arg(long, value_name = "FILE", conflicts_with = "json")]
    out: Option<PathBuf>,
    #[command(flatten)]
    sheet: SheetArgs,
    #[command(flatten)]
    cluster: ClusterArgs,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    ensure_apart(args.sheet.path(), args.out.as_deref())?;
    args.cluster.run(async |client, _| {
        let mut to = args.to;
        let date = args.date.map(|date| date.to_string());
        let mut request = StatementRequest {
            account: args.account,
            from: args.from,
            to,
            date,
            from_date: args.from_date.map(|date| date.to_string()),
            to_date: args.to_date.map(|date| date.to_string()),
            order: None,
            limit: None,
            generation: args.generation.clone(),
        };
        let assets = if args.json { Catalog::default() } else { Catalog::of_all(&client).await? };
        let begin =
            |path| StatementFile::begin(path, AccountId(args.account), args.sheet.names(assets.clone())?);
        let mut file = args.out.as_deref().map(begin).transpose()?;
        let (mut is_first, mut separator) = (true, "");
        // Where the next statement begins, if the account leaves this broker and comes back.
        let mut returns_at = None;
        let mut provisional = None;
        let mut size = PageSize::new();
        loop {
            let read = |limit| client.statement(StatementRequest { limit: Some(limit), ..request.clone() });
            let mut page = match size.read(PAGE_LINES_MAX, read).await {
                Err(Failure { code: Code::Forbidden, next: Some(next), .. }) if returns_at.is_none() => {
                    (request.to, request.generation, returns_at) = (Some(next - 1), None, Some(next));
                    continue;
                }
                page => page?,
            };
            request.generation = None;
            // The end that is fixed below may lie before a close that comes between two pages.
            provisional = provisional.or(page.provisional);
            page.provisional = provisional;
            match &mut file {
                Some(file) => file.add(&page, is_first)?,
                None if args.json => print(&json(&page, is_first, &mut separator)?),
                None => print(&table(&page, is_first, &assets)),
            }
            (request.from, is_first) = (page.next, page.next.is_none());
            if is_first {
                let Some(from) = returns_at.take() else { return file.map_or(Ok(()), StatementFile::finish) };
                (request.from, request.to, separator) = (Some(from), to, "");
            } else if request.to.is_none() {
                // The end is fixed, or the statement of a busy account would never reach it.
                to = Some(client.query_at(&[], None).await?.seq);
                request.to = to;
            }
        }
    })
}

/// A page's part of the one object that joins them all. `separator` goes before the next line.
fn json(page: &Statement, is_first: bool, separator: &mut &str) -> serde_json::Result<String> {
    let quoted = |balances: &BTreeMap<u32, u64>| {
        serde_json::to_string(&BTreeMap::from_iter(
            balances.iter().map(|(asset, amount)| (asset, amount.to_string())),
        ))
    };
    let mut text = String::new();
    if is_first {
        let opening = quoted(&page.opening)?;
        text += &format!("{{\n  \"from\": \"{}\",\n  \"opening\": {opening},\n  \"lines\": [", page.from);
    }
    for line in &page.lines {
        text += &format!("{}\n    {}", std::mem::replace(separator, ","), serde_json::to_string(line)?);
    }
    if page.next.is_none() {
        let (to, closing) = (page.to, quoted(&page.closing)?);
        let provisional = if page.provisional() { ",\n  \"provisional\": true" } else { "" };
        text += &format!("\n  ],\n  \"to\": \"{to}\",\n  \"closing\": {closing}{provisional}\n}}\n");
    }
    Ok(text)
}

/// A page's rows, with the heading if it is the first, and the closing balances if it is the last.
fn table(page: &Statement, is_first: bool, assets: &Catalog) -> String {
    let symbol = |asset| assets.terms(AssetId(asset)).map_or("", |terms| &terms.symbol.0);
    let number = |asset, amount: i128| {
        let unit = assets.unit(AssetId(asset), Measure::Quantity);
        unit.map_or_else(|_| amount.to_string(), |unit| unit.number(amount))
    };
    let balances = |kind, balances: &BTreeMap<u32, u64>| -> String {
        balances
            .iter()
            .map(|(&asset, amount)| {
                row(["", "", kind, ""], asset, symbol(asset), number(asset, (*amount).into()))
            })
            .collect()
    };
    let mut text = String::new();
    if is_first {
        let heading = row(["seq", "time", "kind", "counterparty"], "asset", "", "amount");
        text += &format!("From transaction {}:\n{heading}{}", page.from, balances("opening", &page.opening));
    }
    for line in &page.lines {
        let counterparty = line.counterparty.map_or("-".to_owned(), |account| account.to_string());
        let columns = [&*line.seq.to_string(), &line.time, &line.kind, &counterparty];
        text +=
            row(columns, line.asset, symbol(line.asset), number(line.asset, line.amount.into())).trim_end();
        // The quotes show where each ends, and escape whatever would turn the rest of the line around.
        for (name, note) in Note::new(line.reference.as_deref(), line.memo.as_deref()).fields() {
            text += &format!("  {name} {note:?}");
        }
        text.push('\n');
    }
    if page.next.is_none() {
        text += &format!("{}Up to transaction {}.\n", balances("closing", &page.closing), page.to);
        if page.provisional() {
            text += "This is provisional: the day has not closed.\n";
        }
    }
    text
}

fn row(
    [seq, time, kind, counterparty]: [&str; 4],
    asset: impl Display,
    symbol: &str,
    amount: impl Display,
) -> String {
    format!("{seq:>12}  {time:<24}  {kind:<8}  {counterparty:>12}  {asset:>6} {symbol:<12} {amount:>20}\n")
}
