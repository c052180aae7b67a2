//! What an operator may choose about a cluster, apart from its machines.

use std::{
    collections::BTreeMap,
    sync::{Arc, atomic::AtomicBool},
};

use anyhow::Context;
use keelhaul_protocol::{Role, mirror::Publish};
use keelhaul_store::Location;

use super::{Plan, StoreChange, count};
use crate::config::PublicCertificate;

const DEFAULT_SLOT_MS: u64 = 12_000;
/// So that a shard survives the loss of any one executor.
const DEFAULT_COPIES_MIN: u16 = 2;

fn default_shards(executors: u16) -> u16 {
    (executors / DEFAULT_COPIES_MIN).clamp(1, keelhaul_clearing::PARTITIONS)
}

/// Changes to a plan. Whatever is left out stays as it was, or else has its default.
#[derive(Clone, Debug, Default, clap::Args)]
pub struct Options {
    /// The first port on each machine; each node takes two [default: 7400 for `init`, and otherwise any that are free]
    #[arg(long, value_name = "PORT")]
    pub base_port: Option<u16>,
    /// How many shards the executors divide the accounts into [default: half the executors, at most 256]
    #[arg(long, value_name = "N")]
    pub shards: Option<u16>,
    /// The base ledger's slot, which also sets its latency and the batch period [default: 12000]
    #[arg(long, value_name = "MS")]
    pub slot_ms: Option<u64>,
    /// How many brokers of a new venue get a key in cluster.json [default: 200]
    #[arg(long, value_name = "N")]
    pub brokers: Option<u16>,
    /// Nodes that keep and serve bodies. `init` puts those that its list lacks on the archives' machines [default: 0]
    #[arg(long, value_name = "N")]
    pub mirrors: Option<u16>,
    /// Nodes that settle instructions, pay events and fill orders at feature level 2. If its list names none, `init` puts
    /// them on the posters' machines [default: 2, or for `init` those in the list]
    #[arg(long, value_name = "N")]
    pub clerks: Option<u16>,
    /// Which bodies go to the base ledger. With `overflow` the mirrors' certificate replaces a backlog of over half its
    /// budget, and with `never` every body [default: always]
    #[arg(long, value_name = "always|overflow|never")]
    pub publish: Option<Publish>,
    /// Use TLS even on loopback
    #[arg(long)]
    pub tls: bool,
    /// Where history and backups go: file:///FOLDER or s3://BUCKET/PREFIX. A new venue's `init` needs it
    /// [default for `up`: the folder DIR/store]
    #[arg(long, value_name = "URL")]
    pub store: Option<Location>,
    /// Change one of a role's settings; may be repeated
    #[arg(long = "set", value_name = "ROLE.KEY=VALUE")]
    pub settings: Vec<String>,
    /// For `init`: why `store` is not the plan's.
    #[arg(skip)]
    pub store_change: Option<StoreChange>,
    /// The operator's own certificate for the gateways.
    #[arg(skip)]
    pub public_certificate: Option<PublicCertificate>,
    /// For a cluster on this machine: how many nodes a role has.
    #[arg(skip)]
    pub counts: BTreeMap<Role, u16>,
    /// For a cluster on this machine: once this is set, waiting for nodes to be ready fails.
    #[arg(skip)]
    pub interrupted: Arc<AtomicBool>,
}

impl Plan {
    /// Call it once the nodes are placed. It settles the number of shards, which then stays as executors
    /// come and go.
    pub(crate) fn tune(&mut self, options: &Options) -> anyhow::Result<()> {
        self.shards = Some(options.shards.unwrap_or(self.shards()));
        options.brokers.into_iter().try_for_each(|brokers| self.begin_with_brokers(brokers))?;
        self.base_port = options.base_port.or(self.base_port);
        self.slot_ms = options.slot_ms.or(self.slot_ms);
        if let Some(mode) = options.publish.filter(|&mode| mode != self.publish) {
            self.choose(mode, 0);
        }
        self.tls |= options.tls;
        if let Some(certificate) = &options.public_certificate {
            self.public_certificate = Some(certificate.clone());
            self.tls = true;
            self.provide_for_members(None)?;
        }
        if let Some(store) = options
            .store
            .as_ref()
            .filter(|&store| self.store.is_none() || self.store().parse().as_ref() != Ok(store))
        {
            self.store = Some(store.to_string());
        }
        options.settings.iter().try_for_each(|text| self.set(text).with_context(|| format!("--set {text}")))
    }

    /// The URL of the store.
    pub fn store(&self) -> String {
        self.store.clone().unwrap_or_else(|| Location::Folder(self.dir.join("store")).to_string())
    }

    pub(super) fn shards(&self) -> u16 {
        self.shards_for(count(&self.members, Role::Executor))
    }

    /// The number of shards if it is settled, or else the default for so many executors.
    pub(super) fn shards_for(&self, executors: u16) -> u16 {
        self.shards.unwrap_or(default_shards(executors))
    }

    /// The default number of shards, if so many executors have been added that it is at least twice the settled one.
    pub fn better_shards(&self) -> Option<u16> {
        Some(default_shards(count(&self.members, Role::Executor)))
            .filter(|&better| better >= 2 * self.shards())
    }

    pub(super) fn slot_ms(&self) -> u64 {
        self.slot_ms.unwrap_or(DEFAULT_SLOT_MS)
    }

    fn set(&mut self, text: &str) -> anyhow::Result<()> {
        let parts = text.split_once('=').and_then(|(path, value)| Some((path.split_once('.')?, value)));
        let ((role, mut key), value) = parts.context("write it as role.key=value")?;
        let mut table = self.settings.entry(role.parse().map_err(anyhow::Error::msg)?).or_default();
        while let Some((group, rest)) = key.split_once('.') {
            let inner = table.entry(group).or_insert(toml::Table::new().into()).as_table_mut();
            (table, key) = (inner.with_context(|| format!("`{group}` is not a group of settings"))?, rest);
        }
        // Older gateways refuse a file that names this switch at all.
        if (role, key, value) == ("gateway", "start_unchecked", "false") {
            table.remove(key);
        } else {
            table.insert(key.to_owned(), value.parse().unwrap_or_else(|_| value.into()));
        }
        Ok(())
    }
}

#[test]
fn turning_start_unchecked_off_again_leaves_the_gateways_file_as_it_was() {
    let dir = tempfile::TempDir::new().unwrap();
    let list = dir.path().join("machines.txt");
    std::fs::write(&list, "127.0.0.1 gateway sequencer resolver executor archive poster ledger").unwrap();
    let file_after = |setting: Option<&str>| {
        let store = Some(Location::Folder(dir.path().join("store")));
        let options = Options {
            store,
            settings: setting.map(String::from).into_iter().collect(),
            ..Options::default()
        };
        let plan = crate::init(&list, dir.path(), &options).unwrap();
        std::fs::read_to_string(plan.config_path("gateway-0".parse().unwrap())).unwrap()
    };
    let before = file_after(None);
    assert!(file_after(Some("gateway.start_unchecked=true")).contains("start_unchecked = true"));
    assert_eq!(file_after(Some("gateway.start_unchecked=false")), before);
}
