//! `keelhaul positions`, and what it shares with `holders` and `accounts`. Each page is written while the next is fetched,
//! so a list of any length takes little memory.

mod table;

use std::{path::PathBuf, pin::pin};

use futures_util::{Stream, TryStreamExt};
use indicatif::{HumanCount, ProgressBar, ProgressStyle};
use keelhaul_clearing::{AccountId, Amount, AssetId, Date, Packed, WHOLE_BPS};
use keelhaul_client::{
    Client, Failure,
    rpc::{PositionsReply, PositionsRequest},
};
use tokio::task::block_in_place;

pub use self::table::Column;
use self::table::TableFile;
use crate::{cluster::ClusterArgs, output::ensure_apart};

/// Write every balance of your accounts as of one moment
#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    list: List,
    /// Add a column with the mark that each bond and fund had then
    #[arg(long)]
    marks: bool,
}

/// Which moment a list is of, and where it goes.
#[derive(clap::Args)]
pub struct List {
    /// Where to write it: CSV if it ends in .csv, Parquet if in .parquet, and otherwise lines of numbers
    out: PathBuf,
    /// After exactly this transaction [default: all that was acknowledged]
    #[arg(long, value_name = "SEQ")]
    pub at: Option<u64>,
    /// At the close of this business date
    #[arg(long, value_name = "YYYY-MM-DD", conflicts_with = "at")]
    date: Option<Date>,
    /// The generation in which --at was learnt, as `status` shows it. Fail if a recovery has not kept that transaction
    #[arg(long, value_name = "NAME", requires = "at")]
    pub generation: Option<String>,
    #[command(flatten)]
    cluster: ClusterArgs,
}

/// A page of a list.
pub trait Page: Send {
    /// Its `at` and its `done_bps`.
    fn progress(&self) -> (u64, u32);
    /// Its first columns.
    fn columns(&self, count: usize) -> Vec<Column>;
}

pub fn run(Args { list, marks }: Args) -> anyhow::Result<()> {
    let (at, date, generation) = (list.at, list.date(), list.generation.clone());
    let request = PositionsRequest {
        at,
        date,
        generation,
        marks,
        packed: true,
        limit: Some(u64::MAX),
        ..Default::default()
    };
    list.run(async |client| list.write("positions", position_columns(marks), client.positions(request)).await)
}

pub fn position_columns(with_marks: bool) -> &'static [&'static str] {
    &["account", "asset", "amount", "mark"][..3 + usize::from(with_marks)]
}

impl Page for PositionsReply {
    fn progress(&self) -> (u64, u32) {
        (self.at, self.done_bps)
    }

    fn columns(&self, count: usize) -> Vec<Column> {
        let positions =
            Packed::<(AccountId, AssetId, Amount)>::from_parts(self.packed_count, self.packed.clone());
        let mut columns = Vec::from_iter((0..count).map(|_| Column::with_capacity(positions.len())));
        for (account, asset, amount) in positions.iter() {
            let row = [
                Some(account.0.into()),
                Some(asset.0.into()),
                Some(amount.0),
                self.marks.get(&asset.0).copied(),
            ];
            columns.iter_mut().zip(row).for_each(|(column, value)| column.push(value));
        }
        columns
    }
}

impl List {
    pub fn date(&self) -> Option<String> {
        self.date.map(|date| date.to_string())
    }

    pub fn run(&self, work: impl AsyncFnOnce(Client) -> anyhow::Result<()>) -> anyhow::Result<()> {
        ensure_apart([self.cluster.path()], [&*self.out])?;
        self.cluster.run(async |client, _| work(client).await)
    }

    /// Puts the file in its place only once it has the last page.
    pub async fn write<P: Page + 'static>(
        &self,
        noun: &'static str,
        names: &'static [&'static str],
        pages: impl Stream<Item = Result<P, Failure>>,
    ) -> anyhow::Result<()> {
        let style =
            ProgressStyle::with_template("{wide_bar} {msg}, {eta} left").expect("the template is valid");
        let progress = ProgressBar::new(WHOLE_BPS.into()).with_style(style).with_message(format!("0 {noun}"));
        let (mut file, mut pages, mut at) = (TableFile::create(&self.out, names)?, pin!(pages), 0);
        let mut next = pages.try_next().await?;
        while let Some(page) = next {
            let done_bps;
            (at, done_bps) = page.progress();
            next = block_in_place(|| {
                std::thread::scope(|scope| {
                    let file = &mut file;
                    let writing = scope.spawn(move || file.append(&page.columns(names.len())));
                    let next = tokio::runtime::Handle::current().block_on(pages.try_next());
                    writing.join().expect("writing does not panic").and(Ok(next))
                })
            })??;
            progress.set_message(format!("{} {noun}", HumanCount(file.row_count)));
            progress.set_position(done_bps.into());
        }
        let count = HumanCount(file.row_count);
        file.finish()?;
        progress.finish_and_clear();
        remark!("Wrote {count} {noun} to {}, as of transaction {at}.", self.out.display());
        Ok(())
    }
}
