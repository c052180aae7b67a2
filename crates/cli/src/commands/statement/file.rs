//! A statement as a file: CSV for a spreadsheet, or a page that a client could be sent. Both have the same cells.

use std::{collections::BTreeMap, io::Write, path::Path};

use anyhow::ensure;
use html_escape::encode_text;
use keelhaul_clearing::{AccountId, Amount, AssetId};
use keelhaul_client::rpc::{Statement, StatementLine};

use crate::{
    output::Output,
    sheet::{Columns, Names, is_csv},
};

const COLUMNS: [&str; 13] = [
    "account",
    "seq",
    "date",
    "time",
    "op",
    "kind",
    "asset",
    "amount",
    "counterparty",
    "security",
    "instruction",
    "reference",
    "memo",
];
type Row = [String; COLUMNS.len()];

const STYLE: &str = "body{font:14px system-ui,sans-serif;margin:2em}table{border-collapse:collapse}\
    th,td{padding:.3em .6em;border-bottom:1px solid #ccc;text-align:left;unicode-bidi:isolate}\
    td:nth-child(8){text-align:right;white-space:nowrap}";

pub struct StatementFile<'a> {
    output: Output<'a>,
    is_csv: bool,
    names: Names,
    account: String,
}

impl<'a> StatementFile<'a> {
    /// Any earlier file of that name stays as it is until [`Self::finish`].
    pub fn begin(path: &'a Path, account: AccountId, names: Names) -> anyhow::Result<Self> {
        let is_page = path.extension().is_some_and(|it| it.eq_ignore_ascii_case("html"));
        ensure!(is_page || is_csv(path), "--out must end in .csv or .html");
        let account = names.accounts.name(account);
        let mut file = Self { output: Output::replace(path)?, is_csv: !is_page, names, account };
        if is_page {
            let title = format!("Statement of account {}", encode_text(&file.account));
            file.text(&format!(
                "<!doctype html>\n<html lang=\"en\">\n<meta charset=\"utf-8\">\n<title>{title}</title>\n\
                 <style>{STYLE}</style>\n<h1>{title}</h1>\n<table>\n<thead><tr><th>{}</thead>\n",
                COLUMNS.join("<th>")
            ))?;
        } else {
            // Without a byte order mark, some spreadsheets misread all text that is not ASCII.
            file.text(&format!("\u{feff}{}\n", COLUMNS.join(",")))?;
        }
        Ok(file)
    }

    /// Writes a page's lines, after the opening balances if it is the first, and before the closing ones if it is the last.
    pub fn add(&mut self, page: &Statement, is_first: bool) -> anyhow::Result<()> {
        let mut rows = if is_first { self.balances("opening", page.from, &page.opening) } else { Vec::new() };
        rows.extend(page.lines.iter().map(|line| self.row(line)));
        if page.next.is_none() {
            rows.extend(self.balances("closing", page.to, &page.closing));
            rows.extend(page.provisional().then(|| self.remark("provisional", page.to, Default::default())));
        }
        let (is_csv, columns) = (self.is_csv, Columns::new(&COLUMNS));
        self.output.write_all(rows, |out, row| match is_csv {
            true => columns.write_row(out, row),
            false => writeln!(out, "<tr><td>{}", row.each_ref().map(encode_text).join("<td>")),
        })
    }

    pub fn finish(mut self) -> anyhow::Result<()> {
        if !self.is_csv {
            self.text("</table>\n</html>\n")?;
        }
        self.output.finish()
    }

    fn text(&mut self, text: &str) -> anyhow::Result<()> {
        self.output.write_all([text], |out, text| out.write_all(text.as_bytes()))
    }

    fn row(&self, line: &StatementLine) -> Row {
        let [asset, size] = self.names.holding(AssetId(line.asset), Amount(line.amount.unsigned_abs()));
        let text = |text: &Option<String>| text.clone().unwrap_or_default();
        [
            self.account.clone(),
            line.seq.to_string(),
            line.date.clone(),
            line.time.clone(),
            text(&line.op),
            line.kind.clone(),
            asset,
            if line.amount < 0 { format!("-{size}") } else { size },
            line.counterparty.map(|it| self.names.accounts.name(AccountId(it))).unwrap_or_default(),
            line.security.map(|it| self.names.assets.name(AssetId(it))).unwrap_or_default(),
            text(&line.instruction),
            text(&line.reference),
            text(&line.memo),
        ]
    }

    fn balances(&self, kind: &str, seq: u64, balances: &BTreeMap<u32, u64>) -> Vec<Row> {
        let holdings =
            balances.iter().map(|(&asset, &amount)| self.names.holding(AssetId(asset), Amount(amount)));
        holdings.map(|holding| self.remark(kind, seq, holding)).collect()
    }

    /// A row that is no line.
    fn remark(&self, kind: &str, seq: u64, [asset, amount]: [String; 2]) -> Row {
        let (account, seq) = (&*self.account, &*seq.to_string());
        [account, seq, "", "", "", kind, &asset, &amount, "", "", "", "", ""].map(String::from)
    }
}
