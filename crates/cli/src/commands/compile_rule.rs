//! `keelhaul compile-rule`, which only this program runs.

/// Compiles the rule on standard input, within limits of memory and time
#[derive(clap::Args)]
#[command(hide = true)]
pub struct Args {}

pub fn run(_: Args) -> anyhow::Result<()> {
    Ok(keelhaul_rule_engine::serve_compilation()?)
}
