//! The files that `export`, `replay` and `--results` write: CSV if the name ends so, and otherwise the plain formats.

use std::{io::Write, iter, path::Path};

use keelhaul_clearing::{
    AccountId, Amount, AssetId, Note, Outcome, Seq, SettledLeg, Transaction, files,
    json::{self, FieldKind, all_fields},
};
use serde_json::{Map, Value};

use super::{
    Columns, Names,
    cells::wrapped,
    fields::{Fields, SMALLEST_UNITS, Spelling},
    is_csv,
};
use crate::{amounts::Measure, output::Output};

/// A file of one kind of rows.
#[derive(derive_more::Deref)]
pub struct Report<'a> {
    #[deref]
    output: Output<'a>,
    is_csv: bool,
    columns: Columns,
}

impl<'a> Report<'a> {
    pub const RESULTS: &'static [&'static str] = &["seq", "op", "reference", "status", "asset", "amount"];
    pub const BALANCES: &'static [&'static str] = &["account", "asset", "amount"];
    pub const LEGS: &'static [&'static str] = &["seq", "kind", "from", "to", "asset", "amount"];

    pub fn log_columns() -> Vec<&'static str> {
        all_fields().iter().map(|(name, _)| *name).collect()
    }

    /// `open` is one of [`Output`]'s ways to begin a file.
    pub fn begin(
        path: &'a Path,
        open: fn(&'a Path) -> anyhow::Result<Output<'a>>,
        columns: &[&str],
    ) -> anyhow::Result<Self> {
        let (mut output, is_csv) = (open(path)?, is_csv(path));
        // Without a byte order mark, some spreadsheets misread all text that is not ASCII.
        output.write_all(is_csv.then_some(columns), |out, names| {
            writeln!(out, "\u{feff}{}", names.join(","))
        })?;
        Ok(Self { output, is_csv, columns: Columns::new(columns) })
    }

    pub fn finish(self) -> anyhow::Result<()> {
        self.output.finish()
    }

    /// For a file that is always CSV.
    pub fn rows<const COLUMNS: usize>(&mut self, rows: &[[String; COLUMNS]]) -> anyhow::Result<()> {
        self.output.write_all(rows, |out, row| self.columns.write_row(out, row))
    }

    /// Only CSV needs each result's transaction and note.
    pub fn results<'b>(
        &mut self,
        names: &Names,
        results: impl IntoIterator<Item = (Seq, Outcome)>,
        lines: impl IntoIterator<Item = (&'b Transaction, &'b Note)>,
    ) -> anyhow::Result<()> {
        if !self.is_csv {
            return self
                .output
                .write_all(results, |out, (seq, outcome)| files::write_result(out, seq, outcome));
        }
        self.output.write_all(results.into_iter().zip(lines), |out, ((seq, outcome), (transaction, note))| {
            let [asset, amount] = match Measure::of_result(&transaction.operation) {
                None => [String::new(), outcome.amount.to_string()],
                Some((_, None)) => [String::new(), format!("{}{SMALLEST_UNITS}", outcome.amount)],
                Some((measure, Some(asset))) => {
                    let cash =
                        names.assets.terms(asset).and_then(|it| it.cash).filter(|_| measure == Measure::Cash);
                    names.holding(cash.unwrap_or(asset), outcome.amount)
                }
            };
            let reference =
                note.borrowed().fields().find(|(name, _)| *name == "reference").map_or("", |it| it.1);
            self.columns.write_row(
                out,
                [
                    &seq.to_string(),
                    transaction.operation.name(),
                    reference,
                    outcome.status.name(),
                    &asset,
                    &amount,
                ],
            )
        })
    }

    pub fn balances(
        &mut self,
        names: &Names,
        balances: impl IntoIterator<Item = std::io::Result<(AccountId, AssetId, Amount)>>,
    ) -> anyhow::Result<()> {
        self.output.write_all(balances, |out, balance| {
            let (account, asset, amount) = balance?;
            if !self.is_csv {
                return files::write_balance(out, account, asset, amount);
            }
            self.columns
                .write_row(out, iter::once(names.accounts.name(account)).chain(names.holding(asset, amount)))
        })
    }

    pub fn legs(&mut self, names: &Names, legs: Vec<(Seq, SettledLeg)>) -> anyhow::Result<()> {
        self.output.write_all(legs, |out, (seq, leg)| {
            if !self.is_csv {
                return files::write_leg(out, seq, leg);
            }
            let [from, to] =
                [leg.from, leg.to].map(|it| it.map(|it| names.accounts.name(it)).unwrap_or_default());
            let cells = [seq.to_string(), leg.kind.name().to_owned(), from, to];
            self.columns.write_row(out, cells.into_iter().chain(names.holding(leg.asset, leg.amount)))
        })
    }

    /// `names` has only the assets that a reader knows from the rows before, so it learns from these as that will.
    pub fn transactions<'b>(
        &mut self,
        names: &mut Names,
        lines: impl IntoIterator<Item = (&'b Transaction, &'b Note)>,
    ) -> anyhow::Result<()> {
        self.output.write_all(lines, |out, (transaction, note)| {
            if !self.is_csv {
                return files::write_noted(out, transaction, note.borrowed());
            }
            let mut text = Vec::new();
            json::write_noted(transaction, note.borrowed(), &mut text);
            let cells = names.spell(&serde_json::from_slice(&text)?);
            names.assets.learn(transaction);
            self.columns.write_row(
                out,
                all_fields().iter().map(|(name, _)| cells.get(*name).and_then(Value::as_str).unwrap_or("")),
            )
        })
    }
}

impl Names {
    /// The cells of an asset and of an amount of it.
    pub fn holding(&self, asset: AssetId, amount: Amount) -> [String; 2] {
        [self.assets.name(asset), self.amount(asset, amount.0.into())]
    }

    /// The cell of an amount, or of a sum or a difference of some.
    pub fn amount(&self, asset: AssetId, amount: i128) -> String {
        let unit = self.assets.unit(asset, Measure::Quantity);
        unit.map_or_else(|_| format!("{amount}{SMALLEST_UNITS}"), |it| it.number(amount))
    }

    /// A transaction's JSON object, with each value as the text of its cell.
    fn spell(&self, object: &Map<String, Value>) -> Map<String, Value> {
        let texts = Vec::from_iter(object.values().map(|value| {
            match value {
                Value::String(text) => text.clone(),
                Value::Array(members) => {
                    Value::from_iter(members.iter().filter_map(Value::as_object).map(|it| self.spell(it)))
                        .to_string()
                }
                other => other.to_string(),
            }
        }));
        let cells = Vec::from_iter(object.keys().zip(&texts).map(|(name, text)| (&**name, &**text)));
        let fields = Fields(&cells);
        let spell = |name, text: &str| match fields.spelling(name) {
            Some(Spelling::Measured(measure)) => fields
                .in_unit(
                    &self.assets,
                    measure,
                    |id| Ok(id.parse()?),
                    |unit| Ok(unit.number(text.parse::<u64>()?)),
                )
                .unwrap_or_else(|_| format!("{text}{SMALLEST_UNITS}")),
            Some(Spelling::Plain(FieldKind::Account)) => {
                self.accounts.name(text.parse().expect("it is an id"))
            }
            Some(Spelling::Plain(FieldKind::Asset)) => self.assets.name(text.parse().expect("it is an id")),
            _ if name == "symbol" => wrapped(text),
            _ => text.to_owned(),
        };
        cells.iter().map(|&(name, text)| (name.to_owned(), spell(name, text).into())).collect()
    }
}
