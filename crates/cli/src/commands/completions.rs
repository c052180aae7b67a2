//! `keelhaul completions`.

use clap::CommandFactory;

/// Print the script with which a shell completes these commands
#[derive(clap::Args)]
pub struct Args {
    /// Which shell
    shell: clap_complete::Shell,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    // The generator would offer the hidden commands too.
    let whole = crate::Program::command();
    let listed = whole.get_subcommands().filter(|command| !command.is_hide_set()).cloned();
    let mut program = clap::Command::new("keelhaul").version(env!("CARGO_PKG_VERSION")).subcommands(listed);
    let mut script = Vec::new();
    clap_complete::generate(args.shell, &mut program, "keelhaul", &mut script);
    crate::output::print(str::from_utf8(&script)?);
    Ok(())
}
