//! `keelhaul activate`.

use anyhow::ensure;
use keelhaul_clearing::{BrokerId, FeatureLevel, Operation, Status, Transaction};

use crate::cluster::ClusterArgs;

/// Switch on the new behaviour of a feature level, once every node has been upgraded
///
/// It cannot be undone. From then on, a node or an auditor whose release does not know the level stops.
#[derive(clap::Args)]
pub struct Args {
    /// The level, as docs/formats.md lists them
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
        let transaction = Transaction { by: BrokerId::VENUE, operation };
        for (seq, outcome) in client.submit([transaction].into_iter().collect()).await? {
            ensure!(outcome.status == Status::Ok, "transaction {seq} failed: {}", outcome.status.name());
            say!("Feature level {level} is in force after transaction {seq}.");
        }
        for node in status.nodes.iter().filter(|node| !node.up) {
            remark!("keelhaul: warning: {} is down; upgrade it before you start it", node.name);
        }
        Ok(())
    })
}
