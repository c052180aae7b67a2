//! How the commands that read the base ledger find it.

use std::{fs, path::PathBuf, time::Duration};

use anyhow::Context;
use keelhaul_base_ledger::http::Client;
use keelhaul_manifest::{DEFAULT_PATH, Manifest};

/// How often a command that waits for the ledger looks at it.
pub const POLL: Duration = Duration::from_millis(250);

/// The ledger's address, given outright or through a cluster's file.
#[derive(clap::Args)]
pub struct LedgerArgs {
    /// A replica of the base ledger; repeat it to name several [default: the cluster's]
    #[arg(long, value_name = "URL", value_delimiter = ',')]
    ledger: Vec<String>,
    /// The certificate, in PEM, of the authority to trust for an https ledger
    #[arg(long, value_name = "FILE")]
    ledger_ca: Option<PathBuf>,
    /// The cluster's file
    #[arg(long, value_name = "FILE", default_value = DEFAULT_PATH)]
    pub cluster: PathBuf,
}

impl LedgerArgs {
    /// A client that speaks as the public. With `--ledger`, the cluster's file is not read.
    pub fn client(&self) -> anyhow::Result<Client> {
        let (urls, mut authority) = if self.ledger.is_empty() {
            let manifest = Manifest::read(&self.cluster).context("no --ledger was given")?;
            (manifest.ledgers, manifest.ca)
        } else {
            (self.ledger.clone(), None)
        };
        if let Some(path) = &self.ledger_ca {
            authority =
                Some(fs::read_to_string(path).with_context(|| format!("cannot read {}", path.display()))?);
        }
        public_client(urls, authority.as_deref())
    }
}

/// A client of these replicas that trusts this authority, given in PEM.
pub fn public_client(urls: Vec<String>, authority: Option<&str>) -> anyhow::Result<Client> {
    Ok(authority.into_iter().try_fold(Client::new(urls), Client::with_authority)?)
}
