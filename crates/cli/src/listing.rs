//! Printing every page of a list, as a table or as JSON Lines.

use keelhaul_client::Failure;
use serde::Serialize;

use crate::output::print;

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
        headings: [&str; COLUMNS],
        page: impl AsyncFn(Option<String>) -> Result<(Vec<T>, Option<String>), Failure>,
        row: impl Fn(T) -> [String; COLUMNS],
    ) -> anyhow::Result<()> {
        let line = |cells: [String; COLUMNS]| cells.map(|cell| format!("{cell:>14}")).join(" ");
        let mut text = if self.json { String::new() } else { line(headings.map(String::from)) + "\n" };
        let mut after = None;
        loop {
            let items;
            (items, after) = page(after).await?;
            for item in items {
                text += &if self.json { serde_json::to_string(&item)? } else { line(row(item)) };
                text.push('\n');
            }
            print(&std::mem::take(&mut text));
            if after.is_none() {
                return Ok(());
            }
        }
    }
}
