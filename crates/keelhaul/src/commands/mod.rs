//! The commands. Each module has an `Args`, whose comment is the command's help, and a `run`.

mod replay;
mod up;

use std::process::ExitCode;

use crate::conclude;

/// Every command, in the order that `--help` lists them.
#[derive(clap::Subcommand)]
pub enum Command {
    Up(up::Args),
    Replay(replay::Args),
}

impl Command {
    /// Runs it to its end.
    pub fn run(self) -> ExitCode {
        match self {
            Self::Up(args) => conclude(up::run(args)),
            Self::Replay(args) => conclude(replay::run(args)),
        }
    }
}
