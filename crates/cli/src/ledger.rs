//! How the commands that read the base ledger find it.

use std::{path::PathBuf, time::Duration};

use anyhow::{Context, anyhow, ensure};
use keelhaul_audit::{BodySource, BodySources, HttpSource};
use keelhaul_base_ledger::http::Client;
use keelhaul_history::StoredBodies;
use keelhaul_manifest::{DEFAULT_PATH, Manifest};
use keelhaul_protocol::settlement::Header;
use keelhaul_snapshot::SnapshotSource;
use keelhaul_store::{Location, SharedStore};

/// How often a command that waits for the ledger looks at it.
pub const POLL: Duration = Duration::from_millis(250);

/// The ledger's address, given outright or through a cluster's file.
#[derive(clap::Args)]
pub struct LedgerArgs {
    /// A replica of the base ledger; repeat it to name several [default: the cluster's]
    #[arg(long, value_name = "URL", value_delimiter = ',')]
    ledger: Vec<String>,
    /// The certificate, in PEM, of the authority to trust for an https ledger, and of any to trust for snapshots and bodies
    #[arg(long, value_name = "FILE")]
    ledger_ca: Option<PathBuf>,
    /// The cluster's file
    #[arg(long, value_name = "FILE", default_value = DEFAULT_PATH)]
    pub cluster: PathBuf,
}

impl LedgerArgs {
    /// A client that speaks as the public. With `--ledger`, the cluster's file is not read.
    pub fn client(&self) -> anyhow::Result<Client> {
        let (urls, authority) = self.urls_and_authority(Manifest::ledger_authority)?;
        Ok(Client::new(urls, authority.as_deref())?)
    }

    /// The snapshots in a store, or from a gateway whose authority is in the cluster's file or in that of `--ledger-ca`.
    pub fn snapshots(&self, url: &str, key: Option<&str>) -> anyhow::Result<Box<dyn SnapshotSource>> {
        Ok(if is_server(url) { Box::new(self.server(url, key)?) } else { Box::new(open_store(url)?) })
    }

    /// The same for bodies, which a mirror serves too.
    pub fn bodies(&self, urls: &[String], key: Option<&str>) -> anyhow::Result<BodySources> {
        let open = |url: &String| -> anyhow::Result<(String, Box<dyn BodySource>)> {
            if is_server(url) {
                return Ok((url.clone(), Box::new(self.server(url, key)?)));
            }
            let tables = StoredBodies::new(open_store(url)?);
            Ok((url.clone(), Box::new(move |header: &Header| tables.read(header))))
        };
        urls.iter().map(open).collect()
    }

    fn server(&self, url: &str, key: Option<&str>) -> anyhow::Result<HttpSource> {
        Ok(HttpSource::new(
            url,
            self.urls_and_authority(|manifest| manifest.authority_at(url))?.1.as_deref(),
            key,
        )?)
    }

    fn urls_and_authority(
        &self,
        authority_in: impl FnOnce(&Manifest) -> Option<&str>,
    ) -> anyhow::Result<(Vec<String>, Option<String>)> {
        let (urls, mut authority) = if self.ledger.is_empty() {
            let manifest = Manifest::read(&self.cluster).context("no --ledger was given")?;
            (manifest.ledgers.clone(), authority_in(&manifest).map(str::to_owned))
        } else {
            (self.ledger.clone(), None)
        };
        if let Some(path) = &self.ledger_ca {
            authority = Some(
                keelhaul_environment::read_text(path)
                    .with_context(|| format!("cannot read {}", path.display()))?,
            );
        }
        Ok((urls, authority))
    }
}

fn is_server(url: &str) -> bool {
    url.starts_with("http://") || url.starts_with("https://")
}

fn open_store(url: &str) -> anyhow::Result<SharedStore> {
    let location: Location = url.parse().map_err(|error| anyhow!("{error}, or a gateway's URL"))?;
    // A mistyped folder would look like a store that holds nothing yet.
    if let Location::Folder(path) = &location {
        ensure!(path.is_dir(), "there is no store at {}", path.display());
    }
    Ok(keelhaul_store::patient(keelhaul_store::open(&location)?))
}
