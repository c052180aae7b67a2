//! `keelhaul iso20022`.

use std::path::{Path, PathBuf};

use anyhow::ensure;
use keelhaul_clearing::{AccountId, BrokerId};
use keelhaul_iso20022::{AccountNames, Event, Options};

use crate::{
    amounts::Catalog,
    cluster::ClusterArgs,
    sheet::{Accounts, SheetArgs},
};

/// Take a broker's ISO 20022 instructions from a folder, and write the answers into another
///
/// It reads sese.023 and sese.020, and writes sese.024, sese.025, sese.027, and semt.002 at each close. Each message is
/// applied once and each answer written once, however often it is stopped or killed.
#[derive(clap::Args)]
#[command(mut_arg("account_names", |it| it.help("A CSV file with the columns `name` and `account`: your own names for accounts")))]
pub struct Args {
    /// Where messages arrive, one in each file. Those that were answered are moved to .done in it
    #[arg(long, value_name = "DIR")]
    inbox: PathBuf,
    /// Where answers go. Its reader may remove them
    #[arg(long, value_name = "DIR")]
    outbox: PathBuf,
    /// The command's own folder, on the outbox's file system [default: the outbox's path with .state added]
    #[arg(long, value_name = "DIR")]
    state: Option<PathBuf>,
    /// End once the inbox is empty, and all that has happened so far is answered
    #[arg(long)]
    once: bool,
    #[command(flatten)]
    sheet: SheetArgs,
    #[command(flatten)]
    cluster: ClusterArgs,
}

pub fn run(Args { inbox, outbox, state, once, sheet, cluster }: Args) -> anyhow::Result<()> {
    let accounts = &sheet.names(Catalog::default())?.accounts;
    cluster.run_patiently(async |client, status| {
        let broker = BrokerId(status.broker.try_into()?);
        ensure!(broker != BrokerId::VENUE, "this needs a broker's key: give --key or --as");
        ensure!(
            status.feature_level >= 4,
            "this needs feature level 4, which the venue sets with `activate 4`"
        );
        let (inbox, outbox, state, report) = (&inbox, &outbox, state.as_deref(), &report);
        keelhaul_iso20022::run(client, Options { broker, inbox, outbox, state, once, accounts, report }).await
    })
}

fn report(event: Event) {
    let name = |file: &Path| format!("{:?}", file.file_name().unwrap_or_default());
    match event {
        Event::Waiting { folder } => {
            remark!("keelhaul: waiting for the copy that is using {}", folder.display())
        }
        Event::Left { file, why } => remark!("keelhaul: {} stays in the inbox: {why}", name(file)),
        Event::Retrying { why } => remark!("keelhaul: trying again, after {why:#}"),
        Event::Rejected { file, why } => say!("{} is rejected: {why}", name(file)),
        Event::Resent { file } => say!("{} was answered before.", name(file)),
        Event::Answered { count } => say!("Answers written: {count}."),
    }
}

impl AccountNames for Accounts {
    fn find(&self, name: &str) -> anyhow::Result<AccountId> {
        self.find(name)
    }

    fn name(&self, account: AccountId) -> String {
        self.name(account)
    }
}
