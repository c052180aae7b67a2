//! `keelhaul rotate`.

use std::{fs, path::PathBuf};

use keelhaul_node::RotationStep;

/// Replaces a cluster's certificates and secrets, while it runs
///
/// Replacing the authorities, the certificates, the nodes' keys, the store's key and the ledger's token takes three runs. Each
/// writes new files, which must reach every node before the next. No node needs a restart. A run that fails has not
/// taken its step: run it again.
#[derive(clap::Args)]
pub struct Args {
    /// The folder that `init` or `up` wrote
    #[arg(long, default_value = ".keelhaul")]
    dir: PathBuf,
    /// Only renew the nodes' certificates, which takes one run and changes nothing for clients
    #[arg(long)]
    certificates: bool,
    /// How long new certificates last [default: 397]
    #[arg(long, value_parser = clap::value_parser!(u32).range(1..=3_650))]
    days: Option<u32>,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    let authorities = || ["ca.pem", "ledger-ca.pem"].map(|name| fs::read(args.dir.join(name)).ok());
    let before = authorities();
    let mut is_last_step = false;
    let store_failure = keelhaul_node::rotate(&args.dir, args.certificates, args.days, |step| {
        announce(&args, step);
        is_last_step = step == RotationStep::DropOld;
        if step == RotationStep::Renewed && authorities() != before {
            say!(
                "An authority had expired. Give every client the new ca.pem, and every auditor ledger-ca.pem."
            );
        }
    })?;
    match store_failure {
        None if is_last_step => say!("The store's old key is retired."),
        None => {}
        Some(failure) if is_last_step => remark!(
            "keelhaul: warning: the store's old key is still valid: {failure:#}. Make another rotation where the store is in reach"
        ),
        Some(failure) => remark!(
            "keelhaul: warning: the store's old key may stay valid: {failure:#}. Finish this rotation, and make another where the store is in reach"
        ),
    }
    Ok(())
}

fn announce(args: &Args, step: RotationStep) {
    let dir = args.dir.display();
    let copy = format!("Copy {dir}/machines/HOST.toml, or its nodes' config/NAME.toml, to each host");
    let wait = "Once every node has logged that it took new credentials, run this again.";
    match step {
        RotationStep::Renewed => say!("Every node has a new certificate.\n{copy}."),
        RotationStep::AcceptNew => say!(
            "Step 1 of 3: the new secrets are accepted, and the old ones still used.\n\
             {copy}. If the cluster uses TLS, give every client {dir}/ca.pem and every auditor ledger-ca.pem, which now hold both authorities.\n{wait}"
        ),
        RotationStep::UseNew => say!(
            "Step 2 of 3: the new secrets are used, and the old ones still accepted.\n\
             {copy}. The ledger's new token is in {dir}/plan.json.\n{wait}"
        ),
        RotationStep::DropOld => say!(
            "Step 3 of 3: the nodes accept only the new secrets.\n\
             {copy}. If the cluster uses TLS, give every client {dir}/ca.pem and every auditor ledger-ca.pem, which now hold only the new authority."
        ),
    }
}
