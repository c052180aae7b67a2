//! `keelhaul up`: starts a [`LocalCluster`], and watches its processes until it is interrupted.

use std::{
    io::Write,
    path::PathBuf,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
    },
    time::Duration,
};

use keelhaul_node::{LocalCluster, Options, interrupt_flag};
use keelhaul_protocol::Role;

use super::init::{StoreArgs, warn_of_unmarked};

/// How soon a signal, or a node's end, is noticed.
const WATCH_PERIOD: Duration = Duration::from_millis(25);

/// Starts a whole cluster on this machine, each node its own process, and stays in the foreground
///
/// On an existing folder it resumes, and whatever is left out stays as it was.
#[derive(clap::Args)]
pub struct Args {
    /// Where the cluster keeps everything
    #[arg(long, default_value = ".keelhaul")]
    pub dir: PathBuf,
    /// Replicas of the log [default: 3]
    #[arg(long, value_name = "N")]
    sequencers: Option<u16>,
    /// Nodes that hold shards and run rules [default: 4]
    #[arg(long, value_name = "N")]
    executors: Option<u16>,
    /// Nodes that serve brokers [default: 2]
    #[arg(long, value_name = "N")]
    gateways: Option<u16>,
    /// Nodes that settle transactions in order [default: 2]
    #[arg(long, value_name = "N")]
    resolvers: Option<u16>,
    /// Nodes that keep checkpoints and history [default: 3]
    #[arg(long, value_name = "N")]
    archives: Option<u16>,
    /// Nodes that carry batches to the base ledger [default: 2]
    #[arg(long, value_name = "N")]
    posters: Option<u16>,
    /// Replicas of the base ledger [default: 3]
    #[arg(long, value_name = "N")]
    ledgers: Option<u16>,
    /// Nodes that decide challenges [default: 1]
    #[arg(long, value_name = "N")]
    referees: Option<u16>,
    #[command(flatten)]
    store: StoreArgs,
    #[command(flatten)]
    pub options: Options,
}

impl Args {
    /// Starts the cluster, unless `interrupted` is set first.
    pub fn start(self, interrupted: Arc<AtomicBool>) -> anyhow::Result<LocalCluster> {
        let counts = [
            (Role::Sequencer, self.sequencers),
            (Role::Executor, self.executors),
            (Role::Gateway, self.gateways),
            (Role::Resolver, self.resolvers),
            (Role::Archive, self.archives),
            (Role::Poster, self.posters),
            (Role::Ledger, self.ledgers),
            (Role::Referee, self.referees),
        ];
        let counts = counts.into_iter().filter_map(|(role, count)| Some((role, count?))).collect();
        let options = Options { counts, interrupted, store_change: self.store.change(), ..self.options };
        LocalCluster::start(&std::env::current_exe()?, &self.dir, options)
            .inspect(|cluster| warn_of_unmarked(cluster.unmarked_stores()))
    }
}

pub fn run(args: Args) -> anyhow::Result<()> {
    let interrupted = interrupt_flag()?;
    let mut cluster = args.start(interrupted.clone())?;
    let manifest = cluster.manifest();
    announce(&format!(
        "Keelhaul is up, with {} nodes. Ctrl-C stops it.\n  gateways  {}\n  ledgers   {}\n  keys      {}",
        manifest.nodes.len(),
        manifest.gateways.join("  "),
        manifest.ledgers.join("  "),
        cluster.manifest_path().display(),
    ));
    watch(&mut cluster, &interrupted, |_| {});
    Ok(())
}

/// Reports each node that exits, and calls `on_tick` many times a second, until `interrupted` is set.
pub fn watch(
    cluster: &mut LocalCluster,
    interrupted: &AtomicBool,
    mut on_tick: impl FnMut(&mut LocalCluster),
) {
    while !interrupted.load(Ordering::Relaxed) {
        on_tick(cluster);
        for (id, status) in cluster.ended() {
            announce(&format!("{id} ended with {status}; see {}", cluster.log_path(id).display()));
        }
        std::thread::sleep(WATCH_PERIOD);
    }
}

/// Unlike `say!`, this does not take the cluster down when nobody reads the output any more.
pub fn announce(text: &str) {
    _ = writeln!(std::io::stdout(), "{text}");
}
