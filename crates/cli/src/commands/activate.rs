//! `keelhaul activate`.

use keelhaul_clearing::{BrokerId, FeatureLevel, Operation};
use keelhaul_protocol::Role;

use crate::cluster::{ClusterArgs, submit_alone};

/// Switch on the new behaviour of a feature level, once every node has been upgraded
///
/// It cannot be undone. From then on, a node or an auditor whose release does not know the level stops.
#[derive(clap::Args)]
pub struct Args {
    /// The level, as docs/reference/formats.md lists them
    level: u16,
    #[command(flatten)]
    cluster: ClusterArgs,
}

pub fn run(Args { level, cluster }: Args) -> anyhow::Result<()> {
    cluster.run(async |client, status| {
        if status.feature_level >= level.into() {
            say!("The venue is at feature level {} already.", status.feature_level);
            return Ok(());
        }
        let operation = Operation::SetFeatureLevel { level: FeatureLevel(level) };
        let (seq, _) = submit_alone(&client, BrokerId::VENUE, operation).await?;
        say!("Feature level {level} is in force after transaction {seq}.");
        if status.nodes.iter().all(|node| node.role != Role::Clerk.to_string()) {
            remark!("keelhaul: note: without clerks nothing settles unasked; `up` and `init` add them with `--clerks 2`");
        }
        for node in status.nodes.iter().filter(|node| !node.up) {
            remark!("keelhaul: warning: {} is down; upgrade it before you start it", node.name);
        }
        Ok(())
    })
}
