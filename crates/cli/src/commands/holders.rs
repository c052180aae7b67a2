//! `keelhaul holders`.

use futures_util::TryStreamExt;
use keelhaul_client::rpc::HoldersRequest;

use super::positions::{List, position_columns};
use crate::amounts::{AssetArg, Lookup};

/// Write an asset's holders as of one moment: all of them for the venue and the asset's agent, and otherwise your own
#[derive(clap::Args)]
pub struct Args {
    /// The asset, by its id or its symbol
    asset: AssetArg,
    #[command(flatten)]
    list: List,
    /// Add a column with the mark that it had then
    #[arg(long)]
    marks: bool,
}

pub fn run(Args { asset, list, marks }: Args) -> anyhow::Result<()> {
    let (at, date, generation, limit) = (list.at, list.date(), list.generation.clone(), Some(u64::MAX));
    list.run(async |client| {
        let asset = Lookup::new(&client).asset(&asset).await?.0;
        let request = HoldersRequest { asset, at, date, generation, marks, packed: true, limit, after: None };
        let mut all_brokers = true;
        let pages = client.holders(request).inspect_ok(|page| all_brokers = page.all_brokers);
        list.write("holders", position_columns(marks), pages).await?;
        if !all_brokers {
            remark!(
                "These are only your own accounts. The venue and the asset's agent get the whole register."
            );
        }
        Ok(())
    })
}
