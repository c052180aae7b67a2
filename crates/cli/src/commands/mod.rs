//! The commands. Each module has an `Args`, whose comment is the command's help, and a `run`.

mod activate;
mod attack;
mod audit;
mod balance;
mod bench;
mod bootstrap;
mod challenge;
mod chaos;
mod demo;
mod export;
mod feed;
mod id;
mod init;
mod keys;
mod node;
mod one_core;
mod prove;
mod reap;
mod recover;
mod replay;
mod resume;
mod rotate;
mod rule;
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

/// Every command, in the order that `--help` lists them.
#[derive(clap::Subcommand)]
pub enum Command {
    Demo(demo::Args),
    Up(up::Args),
    Submit(submit::Args),
    Export(export::Args),
    Status(status::Args),
    Transfer(transfer::Args),
    Trade(trade::Args),
    Balance(balance::Args),
    Statement(statement::Args),
    Feed(feed::Args),
    Show(show::Args),
    Id(id::Args),
    Keys(keys::Args),
    Replay(replay::Args),
    Workload(Box<workload::Args>),
    Rule(rule::Args),
    Audit(audit::Args),
    Challenge(challenge::Args),
    Verify(verify::Args),
    Prove(prove::Args),
    Bench(Box<bench::Args>),
    Attack(attack::Args),
    Chaos(Box<chaos::Args>),
    Simulate(simulate::Args),
    Init(init::Args),
    Bootstrap(bootstrap::Args),
    Resume(resume::Args),
    Recover(recover::Args),
    Rotate(rotate::Args),
    Activate(activate::Args),
    Node(node::Args),
    Reap(reap::Args),
    OneCore(one_core::Args),
}

impl Command {
    /// Runs it to its end.
    pub fn run(self) -> ExitCode {
        match self {
            Self::Demo(args) => conclude(demo::run(args)),
            Self::Up(args) => conclude(up::run(args)),
            Self::Submit(args) => conclude(submit::run(args)),
            Self::Export(args) => conclude(export::run(args)),
            Self::Status(args) => conclude(status::run(args)),
            Self::Transfer(args) => conclude(transfer::run(args)),
            Self::Trade(args) => conclude(trade::run(args)),
            Self::Balance(args) => conclude(balance::run(args)),
            Self::Statement(args) => conclude(statement::run(args)),
            Self::Feed(args) => conclude(feed::run(args)),
            Self::Show(args) => conclude(show::run(args)),
            Self::Id(args) => conclude(id::run(args)),
            Self::Keys(args) => conclude(keys::run(args)),
            Self::Replay(args) => conclude(replay::run(args)),
            Self::Workload(args) => conclude(workload::run(*args)),
            Self::Rule(args) => conclude(rule::run(args)),
            Self::Audit(args) => conclude(audit::run(args)),
            Self::Challenge(args) => conclude(challenge::run(args)),
            Self::Verify(args) => conclude(verify::run(args)),
            Self::Prove(args) => conclude(prove::run(args)),
            Self::Bench(args) => conclude(bench::run(*args)),
            Self::Attack(args) => conclude(attack::run(args)),
            Self::Chaos(args) => conclude(chaos::run(*args)),
            Self::Simulate(args) => conclude(simulate::run(args)),
            Self::Init(args) => conclude(init::run(args)),
            Self::Bootstrap(args) => conclude(bootstrap::run(args)),
            Self::Resume(args) => conclude(resume::run(args)),
            Self::Rotate(args) => conclude(rotate::run(args)),
            Self::Recover(args) => conclude(recover::run(args)),
            Self::Activate(args) => conclude(activate::run(args)),
            Self::Node(args) => conclude(node::run(args)),
            Self::Reap(args) => conclude(reap::run(args)),
            Self::OneCore(args) => conclude(one_core::run(args)),
        }
    }
}
