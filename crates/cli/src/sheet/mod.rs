//! CSV as a back office keeps it: with symbols, whole units and its own names for accounts.
//!
//! A row is a transaction's JSON object, with each value spelled for people. So the columns are the fields of the table of
//! operations, and a row is checked by what checks JSON. docs/reference/csv.md is the format.

mod accounts;
mod books;
mod calendar;
mod cells;
mod claims;
mod dates;
mod doubts;
mod fields;
mod header;
mod members;
mod records;
mod reports;
mod rows;
#[cfg(test)]
mod tests;
mod transactions;

use std::{
    io::Read,
    path::{Path, PathBuf},
};

pub use accounts::Accounts;
use anyhow::Context;
pub use books::{Books, read_books};
pub use calendar::Calendar;
pub use cells::Columns;
pub use claims::{Claim, Held};
use keelhaul_clearing::{BrokerId, files::Line};
pub use reports::Report;
pub use rows::first_cells;

use crate::{amounts::Catalog, output};

pub fn is_csv(path: &Path) -> bool {
    path.extension().is_some_and(|ending| ending.eq_ignore_ascii_case("csv"))
}

#[derive(clap::Args)]
pub struct SheetArgs {
    /// A CSV file with the columns `name` and `account`: your own names for accounts, in all CSV that is read or written
    #[arg(long = "accounts", value_name = "FILE")]
    account_names: Option<PathBuf>,
}

impl SheetArgs {
    pub fn path(&self) -> Option<&Path> {
        self.account_names.as_deref()
    }

    pub fn names(&self, assets: Catalog) -> anyhow::Result<Names> {
        let read = |path: &Path| {
            Accounts::read(output::open_input(path)?).with_context(|| path.display().to_string())
        };
        Ok(Names { assets, accounts: self.path().map(read).transpose()?.unwrap_or_default() })
    }
}

/// What assets and accounts are called.
#[derive(Clone, Default)]
pub struct Names {
    pub assets: Catalog,
    pub accounts: Accounts,
}

impl Names {
    /// The transactions of a file, as CSV if its name says so, and otherwise as JSON Lines. A row without `by` is `owner`'s,
    /// and with no owner it is an error, unless only the venue may send it.
    /// What a row claims about an open item goes to `on_claim`, with the assets that are known by then.
    pub fn read_lines<'a>(
        &self,
        file: impl Read + 'a,
        path: &'a Path,
        owner: Option<BrokerId>,
        on_claim: impl FnMut(Claim, &Catalog) -> anyhow::Result<()> + 'a,
    ) -> anyhow::Result<Box<dyn Iterator<Item = anyhow::Result<Line>> + 'a>> {
        if !is_csv(path) {
            return Ok(Box::new(output::read_lines(file, path)));
        }
        let name = || path.display().to_string();
        let lines = transactions::read(file, self.clone(), owner, on_claim).with_context(name)?;
        Ok(Box::new(lines.map(move |line| line.with_context(name))))
    }
}
