//! Printing every page of a list, as a table or as JSON Lines.

use keelhaul_client::{Client, Failure};
use serde::Serialize;

use crate::{amounts::Catalog, output::print};

#[derive(clap::Args)]
pub struct Listing {
    /// Print each as a line of JSON
    #[arg(long)]
    json: bool,
}

impl Listing {
    /// `page` gives the items after a position, and the next position unless they are the last.
    pub async fn print<T: Serialize, const COLUMNS: usize>(
        &self,
        client: &Client,
        headings: [&str; COLUMNS],
        page: impl AsyncFn(Option<String>) -> Result<(Vec<T>, Option<String>), Failure>,
        asset_of: impl Fn(&T) -> u32,
        row: impl Fn(T, &Catalog) -> [String; COLUMNS],
    ) -> anyhow::Result<()> {
        let line = |cells: [String; COLUMNS]| {
            cells.map(|cell| format!("{cell:>20}")).join(" ").trim_end().to_owned()
        };
        let mut text = if self.json { String::new() } else { line(headings.map(String::from)) + "\n" };
        let (mut after, mut assets) = (None, Catalog::default());
        loop {
            let items;
            (items, after) = page(after).await?;
            assets.fetch(client, items.iter().filter(|_| !self.json).map(&asset_of)).await?;
            for item in items {
                text += &if self.json { serde_json::to_string(&item)? } else { line(row(item, &assets)) };
                text.push('\n');
            }
            print(&std::mem::take(&mut text));
            if after.is_none() {
                return Ok(());
            }
        }
    }
}

/// Prints the first rows under their headings, each column as wide as it needs, or nothing if there are none.
pub fn print_table<const COLUMNS: usize>(
    headings: [&str; COLUMNS],
    rows: impl ExactSizeIterator<Item = [String; COLUMNS]>,
) {
    const ROWS_MAX: usize = 25;
    let count = rows.len();
    let lines = Vec::from_iter(
        (count > 0).then(|| headings.map(String::from)).into_iter().chain(rows.take(ROWS_MAX)),
    );
    let widths: [usize; COLUMNS] =
        std::array::from_fn(|column| lines.iter().map(|it| it[column].chars().count()).max().unwrap_or(0));
    for line in &lines {
        say!(
            "{}",
            String::from_iter(line.iter().zip(widths).map(|(cell, width)| format!("  {cell:>width$}")))
        );
    }
    if count > ROWS_MAX {
        say!("and {} more, which --json lists.", count - ROWS_MAX);
    }
}
