//! Structured logs. `KEELHAUL_LOG` picks the level, as in `debug` or `info,keelhaul_runtime=debug`.

use std::{
    fs::File,
    io::{self, IsTerminal, Write},
    path::Path,
};

use anyhow::Context;
use keelhaul_protocol::NodeId;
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

/// Standard error, which other nodes write to too. It is given whole lines.
struct Labelled(LogFormat, NodeId);

impl Write for Labelled {
    fn write(&mut self, line: &[u8]) -> io::Result<usize> {
        let (label, rest) = match self {
            Self(LogFormat::Text, id) => (format!("{:<13}", format!("{id} ")), line),
            Self(LogFormat::Json, id) => {
                (format!(r#"{{"source":"{id}","#), line.get(1..).unwrap_or_default())
            }
        };
        io::stderr().write_all(&[label.as_bytes(), rest].concat()).map(|()| line.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

/// Sends this process's logs to the end of a file, or else to standard error, where each line may bear a node's name.
pub fn start_logging(format: LogFormat, path: Option<&Path>, label: Option<NodeId>) -> anyhow::Result<()> {
    let writer = match (path, label) {
        (Some(path), _) => {
            let file = File::options().create(true).append(true).open(path);
            BoxMakeWriter::new(file.with_context(|| format!("cannot write {}", path.display()))?)
        }
        (None, Some(id)) => BoxMakeWriter::new(move || Labelled(format, id)),
        (None, None) => BoxMakeWriter::new(io::stderr),
    };
    let logs = tracing_subscriber::fmt()
        .with_env_filter(EnvFilter::try_from_env("KEELHAUL_LOG").unwrap_or_else(|_| "info".into()))
        .with_ansi(path.is_none() && io::stderr().is_terminal())
        .log_internal_errors(false)
        .with_writer(writer);
    match format {
        LogFormat::Text => logs.init(),
        LogFormat::Json => logs.json().flatten_event(true).init(),
    }
    Ok(())
}
