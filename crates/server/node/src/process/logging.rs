//! Structured logs. `KEELHAUL_LOG` picks the level, as in `debug` or `info,keelhaul_runtime=debug`.

use std::{fs::File, io::IsTerminal, path::Path};

use anyhow::Context;
use tracing_subscriber::{EnvFilter, fmt::writer::BoxMakeWriter};

/// How log lines are written.
#[derive(Clone, Copy, Debug, Default, clap::ValueEnum)]
pub enum LogFormat {
    /// For people
    #[default]
    Text,
    /// One object a line, for programs
    Json,
}

/// Sends this process's logs to the end of a file, or else to standard error.
pub fn start_logging(format: LogFormat, path: Option<&Path>) -> anyhow::Result<()> {
    let writer = match path {
        Some(path) => {
            let file = File::options().create(true).append(true).open(path);
            BoxMakeWriter::new(file.with_context(|| format!("cannot write {}", path.display()))?)
        }
        None => BoxMakeWriter::new(std::io::stderr),
    };
    let logs = tracing_subscriber::fmt()
        .with_env_filter(EnvFilter::try_from_env("KEELHAUL_LOG").unwrap_or_else(|_| "info".into()))
        .with_ansi(path.is_none() && std::io::stderr().is_terminal())
        .log_internal_errors(false)
        .with_writer(writer);
    match format {
        LogFormat::Text => logs.init(),
        LogFormat::Json => logs.json().flatten_event(true).init(),
    }
    Ok(())
}
