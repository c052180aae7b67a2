//! The `keelhaul` program. Each command is one file in [`commands`], and the work is done in other crates.

// `println!` and its kin panic on a closed pipe, so `output` has others.
#![warn(clippy::print_stdout, clippy::print_stderr)]

#[macro_use]
mod output;

mod amounts;
mod cluster;
mod commands;
mod corrections;
mod ledger;
mod listing;
mod open_item;
mod sheet;
mod unsettled;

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
    keep_freed_memory();
    keep_exit_statuses();
    _ = keelhaul_node::client_cryptography().install_default();
    keelhaul_rule_engine::compile_in_children("compile-rule");
    keelhaul_node::record_closes_in_children("record-closes");
    match Program::try_parse() {
        Ok(program) => program.command.run(),
        // A usage error exits with 2, by which `open-day` would say that the day is open.
        Err(error) if error.use_stderr() && std::env::args_os().nth(1).is_some_and(|it| it == "open-day") => {
            _ = error.print();
            ExitCode::FAILURE
        }
        Err(error) => error.exit(),
    }
}

/// Has the allocator wait 30 s, rather than one, before it gives freed memory back to the system. Nodes free and
/// reuse large buffers all the time, and at high rates having the kernel clear them again was up to a third of their work.
#[expect(unsafe_code, reason = "the allocator's options have only a C interface")]
fn keep_freed_memory() {
    /// The place of `mi_option_purge_delay` among mimalloc's options, for which the bindings have no name.
    const PURGE_DELAY_MS: libmimalloc_sys::mi_option_t = 15;
    // SAFETY: it only must not race with another thread, and there is none yet.
    unsafe { libmimalloc_sys::mi_option_set_default(PURGE_DELAY_MS, 30_000) };
}

/// A program inherits the signals that its parent ignores. If SIGCHLD is one, the kernel drops each child's exit status,
/// and no compilation of a rule would be known to have worked.
#[expect(unsafe_code, reason = "the standard library cannot say what a signal does")]
fn keep_exit_statuses() {
    // SAFETY: it installs no handler, and none has been installed yet.
    unsafe { libc::signal(libc::SIGCHLD, libc::SIG_DFL) };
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
