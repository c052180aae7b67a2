//! `keelhaul export`: one consistent prefix of the sequence, as a file.

mod balances;
pub(super) mod page_size;

use std::path::PathBuf;

use anyhow::{Context, ensure};
use indicatif::ProgressBar;
use keelhaul_audit::{Audit, Executed};
use keelhaul_clearing::{AccountId, Amount, AssetId, BrokerId, LegKind, Note, Seq, SettledLeg};
use keelhaul_client::{Client, Code, Entry};
pub(super) use page_size::PageSize;
use tokio::task::block_in_place;

use crate::{
    amounts::Catalog,
    cluster::{ClusterArgs, Freshness},
    output::{Output, ensure_apart, progress_bar},
    sheet::{Names, Report, SheetArgs, is_csv},
};

/// Write the transactions, their results, their legs, the balances or what is reserved, for everything executed so far
#[derive(clap::Args)]
pub struct Args {
    /// Which file to write
    what: What,
    /// Where to write it. If the name ends in .csv it is CSV, with symbols and whole units
    out: PathBuf,
    #[command(flatten)]
    sheet: SheetArgs,
    #[command(flatten)]
    freshness: Freshness,
    #[command(flatten)]
    cluster: ClusterArgs,
}

#[derive(Clone, Copy, PartialEq, clap::ValueEnum)]
enum What {
    /// The transactions, as JSON Lines
    Log,
    /// A line `SEQ STATUS AMOUNT` for each transaction
    Results,
    /// A line `ACCOUNT ASSET AMOUNT` for each balance above 0
    Balances,
    /// The same for the part of each balance that is reserved
    Reserved,
    /// A line `SEQ KIND FROM TO ASSET AMOUNT` for each leg
    Legs,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    ensure_apart([args.cluster.path()].into_iter().chain(args.sheet.path()), [&*args.out])?;
    args.cluster.run_patiently(async |client, status| {
        // Not from the status, which is old on the small side of a partition.
        let mut last = Seq(args.freshness.query(&client, &[]).await?.seq);
        let needs_assets = is_csv(&args.out) && args.what != What::Log;
        let assets = if needs_assets { Catalog::of_all(&client).await? } else { Catalog::default() };
        let mut names = args.sheet.names(assets)?;
        let columns = match args.what {
            What::Log => &Report::log_columns(),
            What::Results => Report::RESULTS,
            What::Balances | What::Reserved => Report::BALANCES,
            What::Legs => Report::LEGS,
        };
        let mut output = Report::begin(&args.out, Output::replace, columns)?;
        if matches!(args.what, What::Balances | What::Reserved) {
            last =
                balances::export(&client, last, args.what == What::Reserved, &args.out, &names, &mut output)
                    .await?;
        } else if args.what == What::Legs {
            export_legs(&client, last, &names, &mut output).await?;
        } else {
            let progress = progress_bar(Some(last.0));
            History { args: &args, names: &mut names, output: &mut output, progress, next: Seq(1), last }
                .export(&client, status.broker)
                .await?;
        }
        output.finish()?;
        remark!("Wrote {}, up to transaction {last}.", args.out.display());
        Ok(())
    })
}

async fn export_legs(
    client: &Client,
    last: Seq,
    names: &Names,
    output: &mut Report<'_>,
) -> anyhow::Result<()> {
    let (progress, mut next) = (progress_bar(Some(last.0)), 1);
    let mut size = PageSize::new();
    while next <= last.0 {
        let page = size.read(last.0 - next + 1, |limit| client.entries(Seq(next), limit)).await?;
        let mut legs = Vec::new();
        for entry in page.entries.iter().take_while(|entry| entry.seq <= last.0) {
            for leg in &entry.legs {
                let kind = leg.kind.parse::<LegKind>().context("the cluster is newer than this program")?;
                let (from, to) = (leg.from.map(AccountId), leg.to.map(AccountId));
                let leg =
                    SettledLeg { kind, from, to, asset: AssetId(leg.asset), amount: Amount(leg.amount) };
                legs.push((Seq(entry.seq), leg));
            }
        }
        output.legs(names, legs)?;
        next = page.next;
        progress.set_position(next - 1);
    }
    progress.finish_and_clear();
    Ok(())
}

/// Writes the log or the results: from the cluster, or from the base ledger if its store has lost them.
struct History<'a, 'b> {
    args: &'a Args,
    names: &'a mut Names,
    output: &'a mut Report<'b>,
    progress: ProgressBar,
    next: Seq,
    last: Seq,
}

impl History<'_, '_> {
    async fn export(&mut self, client: &Client, broker: u32) -> anyhow::Result<()> {
        let mut size = PageSize::new();
        while self.next <= self.last {
            match size.read(self.last.0 - self.next.0 + 1, |limit| client.log(self.next, limit)).await {
                Ok(page) => self.write(page.entries, page.next)?,
                Err(failure) if failure.code == Code::Pruned && broker == u32::from(BrokerId::VENUE.0) => {
                    block_in_place(|| self.export_final())
                        .context("cannot read pruned history from the ledger")?;
                }
                Err(failure) => return Err(failure.into()),
            }
        }
        self.progress.finish_and_clear();
        Ok(())
    }

    /// Nothing is pruned before it is final. Results are not on the ledger, so they come from re-execution.
    fn export_final(&mut self) -> anyhow::Result<()> {
        let manifest = self.args.cluster.manifest()?;
        let mut ledger =
            keelhaul_base_ledger::http::Client::new(&manifest.ledgers, manifest.ledger_authority())?;
        let mut audit = Audit::start(&mut ledger)?;
        let (wanted, mut batch) = (self.next, Vec::new());
        while self.next <= self.last
            && let Some(Executed { seq, transaction, outcome, ends_batch }) = audit.step()?
        {
            batch.extend((seq >= wanted).then_some(Entry { seq, transaction, note: Note::Lost, outcome }));
            if ends_batch && seq >= wanted {
                self.write(std::mem::take(&mut batch), Seq(seq.0 + 1))?;
            }
        }
        ensure!(self.next > wanted, "transaction {wanted} is not in its final chain");
        Ok(())
    }

    fn write(&mut self, entries: Vec<Entry>, next: Seq) -> anyhow::Result<()> {
        self.next = next;
        self.progress.set_position(next.0 - 1);
        let entries = entries.iter().take_while(|entry| entry.seq <= self.last);
        let lines = entries.clone().map(|entry| (&entry.transaction, &entry.note));
        match self.args.what {
            What::Log => self.output.transactions(self.names, lines),
            _ => self.output.results(self.names, entries.map(|entry| (entry.seq, entry.outcome)), lines),
        }
    }
}
