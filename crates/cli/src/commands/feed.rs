//! `keelhaul feed`.

use keelhaul_clearing::Seq;

use crate::{cluster::ClusterArgs, output::print};

/// Print a broker's entries as they happen, as JSON Lines, with their legs
#[derive(clap::Args)]
pub struct Args {
    /// The first transaction [default: the next to be executed]
    #[arg(long, value_name = "SEQ")]
    from: Option<u64>,
    /// The generation in which --from was learnt, as `status` shows it. Fail if a recovery has not kept that position
    #[arg(long, value_name = "NAME", requires = "from")]
    generation: Option<String>,
    /// Stop after this transaction [default: never]
    #[arg(long, value_name = "SEQ")]
    to: Option<u64>,
    /// Also print every change of a mark by `set_price`
    #[arg(long)]
    marks: bool,
    #[command(flatten)]
    cluster: ClusterArgs,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    args.cluster.run(async |client, _| {
        let last = args.to.unwrap_or(u64::MAX);
        let from = match args.from {
            Some(from) => from,
            None => client.query_at(&[], None).await?.seq + 1,
        };
        let mut feed = client.saved_in(args.generation.clone()).feed(Seq(from)).with_marks(args.marks);
        // The venue is asked even for an empty range, since a recovery may be what has put its end before its start.
        loop {
            let mut text = String::new();
            for entry in feed.next_entries().await?.iter().filter(|entry| entry.seq <= last) {
                text += &serde_json::to_string(entry)?;
                text.push('\n');
            }
            print(&text);
            if feed.position().0 > last {
                return Ok(());
            }
        }
    })
}
