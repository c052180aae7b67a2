//! `keelhaul node`.

use std::path::PathBuf;

use keelhaul_node::{Config, ConfigFile, LogFormat};
use keelhaul_protocol::NodeId;

/// Runs one node, from a file that `keelhaul init` wrote
#[derive(clap::Args)]
pub struct Args {
    /// The node's configuration
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
    /// Where it keeps its files [default: NAME.data, beside the configuration]
    #[arg(long, value_name = "DIR")]
    data_dir: Option<PathBuf>,
    /// Only check the configuration
    #[arg(long)]
    check: bool,
    /// How to write the log; KEELHAUL_LOG sets its level
    #[arg(long, value_enum, default_value_t, env = "KEELHAUL_LOG_FORMAT")]
    log_format: LogFormat,
    /// Append the log to this file instead of standard error
    #[arg(long, value_name = "FILE")]
    log_file: Option<PathBuf>,
    /// Hold a lock on this file, by which `keelhaul up` finds the process
    #[arg(long, hide = true)]
    lock_file: Option<PathBuf>,
    /// The file is a machine's, and this is the node to run
    #[arg(long, hide = true, requires = "data_dir", conflicts_with = "check")]
    name: Option<NodeId>,
    /// End when this parent does
    #[arg(long, hide = true)]
    machine_pid: Option<i32>,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    if args.check {
        let config = Config::read(&args.config)?;
        say!("{} is a good configuration for {}", args.config.display(), config.name);
        return Ok(());
    }
    args.machine_pid.map(keelhaul_node::end_with_machine).transpose()?;
    let _lock = args.lock_file.as_deref().map(keelhaul_node::hold_lock).transpose()?;
    keelhaul_node::start_logging(args.log_format, args.log_file.as_deref(), args.name)?;
    let data_dir = args.data_dir.unwrap_or_else(|| Config::default_data_dir(&args.config));
    let ending = keelhaul_node::run(ConfigFile { path: args.config, node: args.name }, &data_dir);
    // Standard error gets it in any case.
    if let (Err(error), Some(_)) = (&ending, &args.log_file) {
        tracing::error!("{error:#}");
    }
    ending
}
