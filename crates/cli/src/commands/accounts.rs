//! `keelhaul accounts`.

use keelhaul_client::rpc::{AccountsReply, AccountsRequest};

use super::positions::{Column, List, Page};

/// Write the accounts that you carried at one moment, each with its broker
#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    list: List,
}

pub fn run(Args { list }: Args) -> anyhow::Result<()> {
    let (at, date, generation) = (list.at, list.date(), list.generation.clone());
    let request = AccountsRequest { at, date, generation, limit: Some(u64::MAX), after: None };
    list.run(async |client| list.write("accounts", &["account", "broker"], client.accounts(request)).await)
}

impl Page for AccountsReply {
    fn progress(&self) -> (u64, u32) {
        (self.at, self.done_bps)
    }

    fn columns(&self, _: usize) -> Vec<Column> {
        let rows = self.accounts.iter().map(|it| (Some(u64::from(it.account)), Some(u64::from(it.broker))));
        <[Column; 2]>::from(rows.unzip()).into()
    }
}
