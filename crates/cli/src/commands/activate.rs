//! `keelhaul activate`.

mod tracks;

use std::path::PathBuf;

use keelhaul_clearing::{BrokerId, FeatureLevel, Operation};
use keelhaul_protocol::Role;

use crate::cluster::{ClusterArgs, submit_alone};

/// Switch on the new behaviour of a feature level
///
/// It cannot be undone. From then on, an auditor whose release does not know the level stops.
///
/// From level 4, each older bond needs a `track`. This writes a file of those for you to check and submit, and does so
/// again if it is repeated.
#[derive(clap::Args)]
pub struct Args {
    /// The level, as docs/reference/formats.md lists them
    level: u16,
    /// Where to write the `track` lines, if any are needed
    #[arg(long, value_name = "FILE", default_value = "track.jsonl")]
    out: PathBuf,
    #[command(flatten)]
    cluster: ClusterArgs,
}

pub fn run(Args { level, out, cluster }: Args) -> anyhow::Result<()> {
    cluster.run(async |client, status| {
        if status.feature_level >= level.into() {
            say!("The venue is at feature level {} already.", status.feature_level);
            let level = FeatureLevel(status.feature_level.try_into()?);
            return tracks::write(&client, level, &out).await;
        }
        let operation = Operation::SetFeatureLevel { level: FeatureLevel(level) };
        let (seq, _) = submit_alone(&client, BrokerId::VENUE, operation).await?;
        say!("Feature level {level} is in force after transaction {seq}.");
        if status.nodes.iter().all(|node| node.role != Role::Clerk.to_string()) {
            remark!("keelhaul: note: without clerks nothing settles unasked; `up` and `init` add them with `--clerks 2`");
        }
        tracks::write(&client, FeatureLevel(level), &out).await
    })
}
