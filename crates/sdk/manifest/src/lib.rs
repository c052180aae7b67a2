//! `cluster.json`: how a client finds a cluster. `keelhaul up` and `keelhaul init` write it.

use std::{
    collections::BTreeMap,
    io,
    path::{Path, PathBuf},
};

use keelhaul_public_types::Role;
use serde::{Deserialize, Serialize};

/// Where commands look for the manifest unless told otherwise.
pub const DEFAULT_PATH: &str = ".keelhaul/cluster.json";

/// The contents of `cluster.json`. It has no `Debug`, so that its keys cannot slip into a log.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Manifest {
    /// The gateways' URLs. Each serves HTTP and gRPC.
    pub gateways: Vec<String>,
    /// The URLs of the base ledger's replicas.
    #[serde(default)]
    pub ledgers: Vec<String>,
    /// Each broker's API key. Broker 0 is the venue.
    #[serde(default)]
    pub keys: BTreeMap<u16, String>,
    /// The certificate, in PEM, of the authority that signs for the gateways and for nobody else.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub gateway_ca: Option<String>,
    /// The same for the ledgers.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub ledger_ca: Option<String>,
    /// The same for the mirrors.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub mirror_ca: Option<String>,
    /// The authorities of all nodes, for `/health` and `/metrics`. Show no key to a server that only these vouch for.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub monitoring_ca: Option<String>,
    /// The gateways' authority, and those of the nodes on loopback, whose certificates pass for nothing across a network.
    /// On `127.0.0.1` or `localhost`, those do not pass at the gateways' URLs either.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub ca: Option<String>,
    /// Every node.
    #[serde(default)]
    pub nodes: Vec<NodeEntry>,
}

/// One node of a cluster.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct NodeEntry {
    /// Its name, as in `executor-7`.
    pub name: String,
    /// Its job.
    pub role: Role,
    /// Its process, if `keelhaul up` started it.
    pub pid: Option<u32>,
    /// Where it keeps its files.
    pub data_dir: PathBuf,
    /// The argument list that starts it.
    pub command: Vec<String>,
    /// Where it serves `/health` and `/metrics`.
    #[serde(default)]
    pub url: String,
    /// Where other nodes reach it, as `host:port`.
    #[serde(default)]
    pub address: String,
}

impl Manifest {
    /// Whom to trust for the gateways' URLs. A file that was written by hand may name just one authority.
    pub fn gateway_authority(&self) -> Option<&str> {
        self.gateway_ca.as_deref().or(self.ca.as_deref())
    }

    /// The same for the ledgers'.
    pub fn ledger_authority(&self) -> Option<&str> {
        self.ledger_ca.as_deref().or(self.ca.as_deref())
    }

    /// The same for the gateway or the mirror at this URL.
    pub fn authority_at(&self, url: &str) -> Option<&str> {
        let is_mirror = |node: &NodeEntry| node.role == Role::Mirror && node.url == url.trim_end_matches('/');
        if self.nodes.iter().any(is_mirror) { self.mirror_ca.as_deref() } else { self.gateway_authority() }
    }

    /// Reads a manifest. An error names the file and says what to do.
    pub fn read(path: &Path) -> io::Result<Self> {
        let text = keelhaul_environment::read_text(path).map_err(|error| {
            let advice = "start a cluster with `keelhaul up`, or name another file with --cluster";
            io::Error::new(error.kind(), format!("cannot read {}: {error}; {advice}", path.display()))
        })?;
        serde_json::from_str(&text).map_err(|error| {
            io::Error::new(
                io::ErrorKind::InvalidData,
                format!("{} is not a cluster file: {error}", path.display()),
            )
        })
    }
}
