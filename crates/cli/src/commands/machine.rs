//! `keelhaul machine`.

use std::path::PathBuf;

use keelhaul_node::{Launch, LogFormat, MachineConfig};

/// Runs all of a host's nodes, from a file that `keelhaul init` wrote
///
/// It restarts any node that dies, and follows changes to the file. SIGHUP restarts the nodes one at a time, each once the
/// last is healthy. They end when it does.
#[derive(clap::Args)]
pub struct Args {
    /// The host's file, from machines/
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
    /// Each node keeps its files in DIR/NAME
    #[arg(long, value_name = "DIR", required_unless_present = "check")]
    data_dir: Option<PathBuf>,
    /// Only check the configuration
    #[arg(long)]
    check: bool,
    /// Where to serve /livez and /readyz [default: the port before the first node's]
    #[arg(long, value_name = "PORT")]
    http_port: Option<u16>,
    /// How to write the log; KEELHAUL_LOG sets its level
    #[arg(long, value_enum, default_value_t, env = "KEELHAUL_LOG_FORMAT")]
    log_format: LogFormat,
}

pub fn run(Args { config, data_dir, check, http_port, log_format }: Args) -> anyhow::Result<()> {
    let (Some(data_dir), false) = (data_dir, check) else {
        let machine = MachineConfig::read(&config)?;
        let names = Vec::from_iter(machine.nodes.keys().map(ToString::to_string));
        say!("{} is a good configuration for {}: {}", config.display(), machine.host, names.join(" "));
        return Ok(());
    };
    keelhaul_node::start_logging(log_format, None, None)?;
    keelhaul_node::run_machine(Launch { config, data_dir, log_format }, http_port)
}
