//! The commands. Each module has an `Args`, whose comment is the command's help, and a `run`.

mod accounts;
mod activate;
mod attack;
mod audit;
mod balance;
mod bench;
mod bootstrap;
mod challenge;
mod close_day;
mod compile_rule;
mod completions;
mod demo;
mod event;
mod export;
mod feed;
mod holders;
mod id;
mod init;
mod instruction;
mod keys;
mod machine;
mod node;
mod one_core;
mod open_day;
mod order;
mod positions;
mod prove;
mod reap;
mod record_closes;
mod recover;
mod replay;
mod report;
mod reservation;
mod resume;
mod rotate;
mod rule;
mod set;
mod show;
mod simulate;
mod statement;
mod status;
mod submit;
mod trade;
mod transfer;
mod up;
mod verify;
mod workload;

use std::process::ExitCode;

use crate::conclude;

macro_rules! commands {
    ($($(#[$attribute:meta])* $name:ident: $module:ident,)*) => {
        /// Every command, in the order that `--help` lists them.
        #[derive(clap::Subcommand)]
        pub enum Command {
            $($(#[$attribute])* $name(Box<$module::Args>),)*
        }

        impl Command {
            /// Runs it to its end.
            pub fn run(self) -> ExitCode {
                match self {
                    $(Self::$name(args) => conclude($module::run(*args)),)*
                }
            }
        }
    };
}

commands! {
    Demo: demo,
    Up: up,
    Submit: submit,
    Export: export,
    Status: status,
    Transfer: transfer,
    Trade: trade,
    Instruction: instruction,
    Reservation: reservation,
    Order: order,
    Event: event,
    OpenDay: open_day,
    CloseDay: close_day,
    Report: report,
    Set: set,
    Balance: balance,
    Statement: statement,
    Positions: positions,
    Holders: holders,
    Accounts: accounts,
    Feed: feed,
    Show: show,
    Id: id,
    Keys: keys,
    Replay: replay,
    #[command(hide = true)] Workload: workload,
    Rule: rule,
    Audit: audit,
    Challenge: challenge,
    Verify: verify,
    Prove: prove,
    #[command(hide = true)] Bench: bench,
    #[command(hide = true)] Attack: attack,
    #[command(hide = true)] Simulate: simulate,
    Init: init,
    Bootstrap: bootstrap,
    Resume: resume,
    Recover: recover,
    Rotate: rotate,
    Activate: activate,
    Machine: machine,
    Node: node,
    Completions: completions,
    Reap: reap,
    CompileRule: compile_rule,
    RecordCloses: record_closes,
    #[command(hide = true)] OneCore: one_core,
}
