//! `keelhaul statement`. It prints each page as it comes, so a statement of any length takes little memory.

use std::{collections::BTreeMap, fmt::Write};

use keelhaul_clearing::Date;
use keelhaul_client::rpc::{Statement, StatementRequest};

use crate::{cluster::ClusterArgs, output::print};

/// Show an account's balances before and after a range of transactions, and every leg in between
#[derive(clap::Args)]
pub struct Args {
    /// The account
    account: u32,
    /// Only this business day
    #[arg(long, value_name = "YYYY-MM-DD")]
    date: Option<Date>,
    /// The first transaction [default: 1]
    #[arg(long, value_name = "SEQ")]
    from: Option<u64>,
    /// The last transaction [default: all that was acknowledged]
    #[arg(long, value_name = "SEQ")]
    to: Option<u64>,
    /// Print the answer of `GET /v1/accounts/A/statement`, with all its pages joined into one
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    cluster: ClusterArgs,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    args.cluster.run(async |client, _| {
        // The end is fixed first, or the statement of a busy account would never reach it.
        let to = match args.to {
            Some(to) => to,
            None => client.query_at(&[], None).await?.seq,
        };
        let date = args.date.map(|date| date.to_string());
        let mut request =
            StatementRequest { account: args.account, from: args.from, to: Some(to), date, limit: None };
        let mut printer: Box<dyn Printer> = if args.json {
            Box::new(Json { has_lines: false })
        } else {
            let assets = client.assets().await?;
            Box::new(Table {
                symbols: assets.into_iter().map(|record| (record.asset, record.symbol)).collect(),
            })
        };
        let mut page = client.statement(request.clone()).await?;
        print(&printer.opening(&page)?);
        print(&printer.lines(&page)?);
        while page.next.is_some() {
            request.from = page.next;
            page = client.statement(request.clone()).await?;
            print(&printer.lines(&page)?);
        }
        print(&printer.closing(&page)?);
        Ok(())
    })
}

/// Gives the text for the first page's opening, each page's lines, and the last page's closing.
trait Printer {
    fn opening(&self, page: &Statement) -> anyhow::Result<String>;
    fn lines(&mut self, page: &Statement) -> anyhow::Result<String>;
    fn closing(&self, page: &Statement) -> anyhow::Result<String>;
}

struct Json {
    has_lines: bool,
}

fn quoted(balances: &BTreeMap<u32, u64>) -> serde_json::Result<String> {
    let balances: BTreeMap<_, _> =
        balances.iter().map(|(asset, amount)| (asset, amount.to_string())).collect();
    serde_json::to_string(&balances)
}

impl Printer for Json {
    fn opening(&self, page: &Statement) -> anyhow::Result<String> {
        Ok(format!(
            "{{\n  \"from\": \"{}\",\n  \"opening\": {},\n  \"lines\": [",
            page.from,
            quoted(&page.opening)?
        ))
    }

    fn lines(&mut self, page: &Statement) -> anyhow::Result<String> {
        let mut text = String::new();
        for line in &page.lines {
            let comma = if std::mem::replace(&mut self.has_lines, true) { "," } else { "" };
            write!(text, "{comma}\n    {}", serde_json::to_string(line)?)?;
        }
        Ok(text)
    }

    fn closing(&self, page: &Statement) -> anyhow::Result<String> {
        Ok(format!("\n  ],\n  \"to\": \"{}\",\n  \"closing\": {}\n}}\n", page.to, quoted(&page.closing)?))
    }
}

struct Table {
    symbols: BTreeMap<u32, String>,
}

impl Table {
    fn row(
        &self,
        [seq, time, kind, counterparty]: [&str; 4],
        asset: u32,
        amount: impl std::fmt::Display,
    ) -> String {
        let symbol = self.symbols.get(&asset).map_or("", String::as_str);
        format!(
            "{seq:>12}  {time:<24}  {kind:<8}  {counterparty:>12}  {asset:>6} {symbol:<12} {amount:>20}\n"
        )
    }

    fn balances(&self, kind: &str, balances: &BTreeMap<u32, u64>) -> String {
        balances.iter().map(|(&asset, amount)| self.row(["", "", kind, ""], asset, amount)).collect()
    }
}

impl Printer for Table {
    fn opening(&self, page: &Statement) -> anyhow::Result<String> {
        let [seq, time, kind, counterparty, asset, amount] =
            ["seq", "time", "kind", "counterparty", "asset", "amount"];
        let heading =
            format!("{seq:>12}  {time:<24}  {kind:<8}  {counterparty:>12}  {asset:>6} {amount:>33}");
        Ok(format!("From transaction {}:\n{heading}\n{}", page.from, self.balances("opening", &page.opening)))
    }

    fn lines(&mut self, page: &Statement) -> anyhow::Result<String> {
        let row = |line: &keelhaul_client::rpc::StatementLine| {
            let counterparty = line.counterparty.map_or("-".to_owned(), |account| account.to_string());
            self.row([&line.seq.to_string(), &line.time, &line.kind, &counterparty], line.asset, line.amount)
        };
        Ok(page.lines.iter().map(row).collect())
    }

    fn closing(&self, page: &Statement) -> anyhow::Result<String> {
        Ok(format!("{}Up to transaction {}.\n", self.balances("closing", &page.closing), page.to))
    }
}
