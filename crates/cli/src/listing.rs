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
        let line = |cells: [String; COLUMNS]| cells.map(|cell| format!("{cell:>20}")).join(" ");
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
