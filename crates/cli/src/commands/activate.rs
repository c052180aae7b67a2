//! `keelhaul activate`.

mod tracks;

use std::{
    path::PathBuf,
    time::{Duration, Instant},
};

use keelhaul_clearing::{BrokerId, FeatureLevel, Operation};
use keelhaul_client::{Client, rpc::NodeStatus};
use keelhaul_protocol::Role;

use crate::cluster::{ClusterArgs, submit_alone};

const NOTE_TIMEOUT: Duration = Duration::from_secs(60);
const POLL_PERIOD: Duration = Duration::from_millis(100);

/// Switch on the new behaviour of a feature level, once every node has been upgraded
///
/// It cannot be undone. From then on, a node or an auditor whose release does not know the level stops.
///
/// At level 4, each older bond needs a `track`. This writes a file of those for you to check and submit, and does so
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
            await_note(&client, FeatureLevel(level)).await?;
            return tracks::write(&client, FeatureLevel(level), &out).await;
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
        await_note(&client, FeatureLevel(level)).await?;
        tracks::write(&client, FeatureLevel(level), &out).await
    })
}

/// The sequencers hear of the switch of formats from an archive, a little later. The next `up` goes by their notes.
async fn await_note(client: &Client, level: FeatureLevel) -> anyhow::Result<()> {
    let began = Instant::now();
    loop {
        let mut sequencers = client.status_or_stale().await?.nodes;
        sequencers.retain(|it| it.up && it.role == Role::Sequencer.to_string());
        // A leader is known to be up before it has reported.
        let has_note =
            |it: &NodeStatus| !it.version.is_empty() && it.metrics.get("has_old_formats") != Some(&1.0);
        if level < FeatureLevel::SECOND || (!sequencers.is_empty() && sequencers.iter().all(has_note)) {
            return Ok(());
        }
        anyhow::ensure!(
            began.elapsed() < NOTE_TIMEOUT,
            "the level is in force, but no archive has told every sequencer: mend the archives, and run this again"
        );
        tokio::time::sleep(POLL_PERIOD).await;
    }
}
