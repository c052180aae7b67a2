//! `keelhaul id`.

/// Print a new id for a request, for use with curl
#[derive(clap::Args)]
pub struct Args {}

pub fn run(_: Args) -> anyhow::Result<()> {
    say!("{}", keelhaul_client::new_id());
    Ok(())
}
