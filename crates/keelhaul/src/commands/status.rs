//! `keelhaul status`.

use std::io::{self, Write};

use indicatif::{HumanBytes, HumanCount};
use keelhaul_client::rpc::{NodeStatus, StatusReply};

use crate::cluster::ClusterArgs;

/// Show the nodes, and the last transaction at each stage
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
        let mut out = io::stdout().lock();
        if args.json {
            return Ok(writeln!(out, "{}", serde_json::to_string_pretty(&status)?)?);
        }
        print_nodes(&status.nodes, &mut out)?;
        Ok(print_stages(&status, &mut out)?)
    })
}

/// One line for each role, which names only the nodes that stand out.
fn print_nodes(nodes: &[NodeStatus], out: &mut impl Write) -> io::Result<()> {
    for role in nodes.chunk_by(|one, other| one.role == other.role) {
        let up = role.iter().filter(|node| node.up).count();
        write!(out, "{:<10} {up} of {} up", role[0].role, role.len())?;
        for node in role {
            let remark = match node {
                NodeStatus { up: false, .. } => "is down",
                NodeStatus { ready: false, .. } => "is not ready",
                NodeStatus { leader: true, .. } => "leads",
                _ => continue,
            };
            write!(out, "; {} {remark}", node.name)?;
        }
        writeln!(out)?;
    }
    writeln!(out)
}

fn print_stages(status: &StatusReply, out: &mut impl Write) -> io::Result<()> {
    let stages = [
        ("sequenced", status.sequenced),
        ("executed", status.executed),
        ("anchored", status.anchored),
        ("published", status.published),
        ("final", status.r#final),
    ];
    stages.iter().try_for_each(|&(stage, seq)| writeln!(out, "{stage:<10} {}", HumanCount(seq)))?;
    let (backlog, budget) = (HumanBytes(status.backlog_bytes), HumanBytes(status.backlog_budget_bytes));
    let drain =
        status.backlog_seconds.map(|seconds| format!(", about {seconds} s to drain")).unwrap_or_default();
    writeln!(out, "\nbacklog    {backlog} of {budget}{drain}\nrewrites   {}", status.rewrites)?;
    if let Some(batch) = &status.batch {
        writeln!(out, "batch      {}, with root {}", batch.number, batch.root)?;
    }
    status.halted.map_or(Ok(()), |batch| writeln!(out, "HALTED: a challenge of batch {batch} was upheld"))
}
