//! The `keelhaul` program. Each command is one file in [`commands`], and the work is done in other crates.

// `println!` and its kin panic on a closed pipe, so `output` has others.
#![warn(clippy::print_stdout, clippy::print_stderr)]

#[macro_use]
mod output;

mod cluster;
mod commands;
mod ledger;

use std::process::{ExitCode, Termination};

use clap::Parser;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// A fault-tolerant clearing engine whose every result can be checked by anyone.
#[derive(Parser)]
#[command(name = "keelhaul", version)]
struct Program {
    #[command(subcommand)]
    command: commands::Command,
}

fn main() -> ExitCode {
    Program::parse().command.run()
}

/// Turns a command's result into the program's exit code, and a failure into one line.
fn conclude(result: anyhow::Result<impl Termination>) -> ExitCode {
    result.map_or_else(
        |error| {
            remark!("keelhaul: {error:#}");
            ExitCode::FAILURE
        },
        Termination::report,
    )
}
