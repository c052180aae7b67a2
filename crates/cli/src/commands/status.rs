//! `keelhaul status`.

use std::collections::BTreeSet;

use anyhow::bail;
use indicatif::{HumanBytes, HumanCount};
use keelhaul_client::rpc::{NodeStatus, StatusReply};

use crate::cluster::ClusterArgs;

/// Show the nodes, and the last transaction at each stage
///
/// Exits with 1 if the venue takes no transactions, because of an outage or a halt.
#[derive(clap::Args)]
pub struct Args {
    /// Print the answer of `GET /v1/status`
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    cluster: ClusterArgs,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    args.cluster.run(async |_, status| {
        if args.json {
            say!("{}", serde_json::to_string_pretty(&status)?);
        } else {
            print_nodes(&status.nodes, status.feature_level);
            print_stages(&status);
            status.generation.iter().for_each(|name| say!("Generation {name}"));
        }
        if let Some(batch) = status.halted {
            bail!("the venue is halted: a challenge of batch {batch} was upheld");
        }
        status.outage.map_or(Ok(()), |outage| bail!("the venue is out of service: {outage}"))
    })
}

/// One line for each role, which names only the nodes that stand out.
fn print_nodes(nodes: &[NodeStatus], feature_level: u32) {
    let running: BTreeSet<_> =
        nodes.iter().filter(|node| node.up).map(|node| node.version.as_str()).collect();
    let is_mixed = running.len() > 1;
    for role in nodes.chunk_by(|one, other| one.role == other.role) {
        let up = role.iter().filter(|node| node.up).count();
        let mut line = format!("{:<10} {up} of {} up", role[0].role, role.len());
        let versions: BTreeSet<_> = role.iter().filter(|node| node.up).map(|node| &node.version).collect();
        for node in role {
            let remark = match node {
                NodeStatus { up: false, .. } => "is down".to_owned(),
                NodeStatus { not_ready: Some(reason), .. } => format!("is not ready ({reason})"),
                NodeStatus { leader: true, .. } => "leads".to_owned(),
                _ => continue,
            };
            line += &format!("; {} {remark}", node.name);
        }
        // In the middle of an upgrade, this says how far each role has come.
        if is_mixed {
            for version in versions {
                let count = role.iter().filter(|node| node.up && node.version == *version).count();
                line += &format!("; {count} on {version}");
            }
        }
        say!("{line}");
    }
    say!("{:<10} {}, at feature level {feature_level}\n", "version", Vec::from_iter(running).join(" and "));
}

fn print_stages(status: &StatusReply) {
    let has = |role: &str| status.nodes.iter().any(|node| node.role == role && node.up);
    let heard = |seq| Some(seq).filter(|_| !status.store_unknown());
    let doubt = if status.executed_at_least.is_some() { "unknown, at least " } else { "" };
    say!(
        "sequenced  {doubt}{}\nexecuted   {doubt}{}",
        HumanCount(status.sequenced),
        HumanCount(status.executed)
    );
    let stages = [
        ("anchored", status.anchored),
        ("published", status.published),
        ("certified", status.certified),
        ("final", status.r#final),
        ("checked", status.checked),
        ("backed up", heard(status.backed_up)),
        ("stored", heard(status.stored)),
    ];
    for (stage, seq) in stages {
        say!("{stage:<10} {}", seq.map_or_else(|| "unknown".to_owned(), |seq| HumanCount(seq).to_string()));
    }
    let (backlog, budget) = (HumanBytes(status.backlog_bytes), HumanBytes(status.backlog_budget_bytes));
    let has_poster = status.nodes.iter().any(|node| node.role == "poster" && node.ready);
    let drain = match status.backlog_seconds {
        _ if !has("archive") => ", when an archive was last heard".into(),
        _ if !has("ledger") || !has_poster => ", not draining".into(),
        seconds => seconds.map(|seconds| format!(", about {seconds} s to drain")).unwrap_or_default(),
    };
    say!("\nbacklog    {backlog} of {budget}{drain}\nrewrites   {}", status.rewrites);
    if let Some(batch) = &status.batch {
        say!("batch      {}, with root {}", batch.number, batch.root);
    }
}
