//! `keelhaul record-closes`, which only an archive runs.

/// Works out the fails of closes from what an archive gives it, within the memory that is free
#[derive(clap::Args)]
#[command(hide = true)]
pub struct Args {}

pub fn run(_: Args) -> anyhow::Result<()> {
    Ok(keelhaul_node::serve_closes()?)
}
