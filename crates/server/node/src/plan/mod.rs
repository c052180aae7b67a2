//! The whole cluster on paper: which node runs where, and every secret.
//!
//! A plan lives in a folder, as `plan.json`. The other files there are made from it: `config/NAME.toml` for
//! each node, `machines/HOST.toml` for each host, and `cluster.json` for clients.

mod authority;
mod lock;
mod machine_files;
mod machines;
mod migration;
mod options;
mod placement;
mod publishing;
mod rotation;
mod secrets;
mod sites;
mod store;
mod store_key;
#[cfg(test)]
mod tests;

use std::{
    collections::BTreeMap,
    fs, io,
    net::IpAddr,
    path::{Path, PathBuf},
};

use anyhow::{Context, ensure};
use keelhaul_clearing::BrokerId;
use keelhaul_manifest::{Manifest, NodeEntry};
use keelhaul_protocol::{Formats, NodeId, Role, keys::KeyProof, mirror::Publish, recoveries::Recoveries};
use keelhaul_replicated_log::REPLICAS_MAX;
use keelhaul_runtime::Faults;
use serde::{Deserialize, Serialize};

use crate::{
    Config,
    config::{Certificates, End, PublicCertificate, SiteMembers, is_loopback, recoveries_hash, venue_name},
    files::write_private,
};
use authority::{Credential, authority_of, tls_host};
pub(crate) use authority::{DAY, RENEWAL_PERIOD};
pub(crate) use lock::PlanLock;
pub use machine_files::MachineChanges;
pub use machines::init;
pub use options::Options;
use rotation::Rotation;
pub use rotation::{RotationStep, rotate};
use secrets::Secrets;
pub(crate) use sites::VOTING_ROLES;
pub use store::StoreChange;

/// Raise it whenever an earlier release would drop or misread a field. That release refuses any number but its own.
const FORMAT: u32 = 8;
/// This file lies beside a plan from its making until its venue is bootstrapped. Only then does `up` bootstrap.
pub(crate) const NEW_MARK: &str = "awaits-bootstrap";
/// A new plan has this name until its store is marked. The marks are made with its secrets, so a second try needs the same.
const DRAFT: &str = "plan.draft";
/// By default the venue and this many brokers start with a key. More can be added while the cluster runs.
const BROKERS_WITH_KEYS: u16 = 200;

/// The roles whose logs keep a roster.
pub(crate) const LOG_ROLES: [Role; 2] = [Role::Sequencer, Role::Ledger];

/// Where a node runs. It serves HTTP on `port`, and other nodes on the port after.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Endpoint {
    pub host: String,
    pub port: u16,
}

impl Endpoint {
    /// How many ports a node takes.
    pub const PORTS: u16 = 2;

    fn peer_address(&self) -> String {
        self.with_port(self.port + 1)
    }

    fn with_port(&self, port: u16) -> String {
        let host = &self.host;
        if host.contains(':') { format!("[{host}]:{port}") } else { format!("{host}:{port}") }
    }
}

#[derive(Clone, Serialize, Deserialize)]
struct Member {
    place: Endpoint,
    credential: Credential,
    /// The one interface that it listens on.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    listen: Option<IpAddr>,
}

/// A whole cluster's configuration.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Plan {
    #[serde(skip)]
    pub(crate) dir: PathBuf,
    #[serde(skip)]
    pub(crate) faults: Faults,
    /// What `init` has just done to the hosts' files.
    #[serde(skip)]
    pub machine_changes: MachineChanges,
    format: u32,
    /// Those with which this generation of the venue began.
    pub(crate) formats: Formats,
    tls: bool,
    /// Where the ports of nodes that are added later begin.
    pub(crate) base_port: Option<u16>,
    /// Settled once the nodes are placed. It then stays as executors come and go.
    pub(crate) shards: Option<u16>,
    slot_ms: Option<u64>,
    #[serde(default, skip_serializing_if = "Publish::is_always")]
    publish: Publish,
    /// It ranks that choice among those of other copies of the plan.
    #[serde(default)]
    publish_number: u64,
    /// How many mirrors `init` was told to have, whether or not its list names them.
    #[serde(skip_serializing_if = "Option::is_none")]
    mirrors: Option<u16>,
    /// Whether the last mirror was once taken away.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    had_mirrors: bool,
    /// How many clerks the operator has asked for, if any number.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub(crate) clerks: Option<u16>,
    pub(crate) venue: String,
    pub(crate) generation: u32,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub(crate) generation_name: Option<keelhaul_protocol::settlement::GenerationName>,
    /// The generation that began the base ledger, unless that is the venue's first.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub(crate) ledger_name: Option<keelhaul_protocol::settlement::GenerationName>,
    #[serde(default)]
    pub(crate) tables_kept: Vec<u64>,
    store: Option<String>,
    /// The stores that the venue has moved from, until they are marked as left.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    stores_to_leave: Vec<String>,
    /// Each move draws another. An older plan has none until `init` or `up` reaches its store.
    #[serde(skip_serializing_if = "Option::is_none")]
    store_id: Option<String>,
    /// The first version. The later ones are made from it.
    store_key: String,
    #[serde(default)]
    store_key_versions: store_key::Versions,
    /// Whether `keelhaul up` runs the whole cluster, the base ledger too, in the plan's own folder.
    #[serde(rename = "is_store_beside")]
    pub(crate) is_local: bool,
    settings: BTreeMap<Role, toml::Table>,
    secrets: Secrets,
    rotation: Option<Rotation>,
    /// A step of the rotation that has been taken here, and may not have reached all the other files.
    unfinished_step: Option<RotationStep>,
    public_certificate: Option<PublicCertificate>,
    members: BTreeMap<NodeId, Member>,
    /// The sequencers and the ledgers that the venue began with, once it has had others.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    founders: Vec<NodeId>,
    /// The members that are kept only until their logs have let them go.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    leaving: Vec<NodeId>,
    sites: Vec<SiteMembers>,
    /// The hosts that the last list marked `auto`. A plan from 0.5.0 does not say.
    auto_hosts: Option<Vec<String>>,
    /// The keys that the venue began with. They give it its name, so they stay when they are voided.
    keys: BTreeMap<u16, String>,
    /// Those that replace them since the last recovery that voided any.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    later_keys: BTreeMap<u16, String>,
    #[serde(default, skip_serializing_if = "Recoveries::is_empty")]
    pub(crate) recoveries: Recoveries,
}

impl Plan {
    /// The plan in a folder, or else one with new secrets and no nodes.
    pub fn open(dir: &Path) -> anyhow::Result<Self> {
        let path = dir.join("plan.json");
        let plan = match fs::read(&path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Self::unwritten(dir),
            text => text.map_err(anyhow::Error::from).and_then(|text| Self::parse(&text)),
        };
        let plan = plan.with_context(|| format!("cannot read {}", path.display()))?;
        Ok(Self { dir: dir.to_owned(), ..plan }.with_interfaces_of_files())
    }

    /// Takes up each `listen` that was written into a node's file by hand. To drop it would open the node's ports.
    fn with_interfaces_of_files(mut self) -> Self {
        #[derive(Deserialize)]
        struct Interface {
            listen: IpAddr,
        }
        for id in Vec::from_iter(self.members.keys().copied()) {
            let text = keelhaul_environment::read_text(&self.config_path(id)).unwrap_or_default();
            if let Ok(Interface { listen }) = toml::from_str(&text) {
                self.members.entry(id).and_modify(|member| member.listen = Some(listen));
            }
        }
        self
    }

    /// The plan in a folder that must have one.
    pub(crate) fn open_existing(dir: &Path) -> anyhow::Result<Self> {
        ensure!(
            dir.join("plan.json").is_file(),
            "{} holds no plan.json: name the folder of `init` or `up`, or put your copy of it there",
            dir.display()
        );
        Self::open(&fs::canonicalize(dir)?)
    }

    fn parse(text: &[u8]) -> anyhow::Result<Self> {
        let mut json: serde_json::Value = serde_json::from_slice(text)?;
        migration::bring_up_to_date(&mut json);
        ensure!(
            json["format"] == FORMAT,
            "it was written by a release of Keelhaul whose format {} cannot read; run that release, or use a new folder",
            env!("CARGO_PKG_VERSION")
        );
        Ok(serde_json::from_value(json)?)
    }

    /// A plan with no nodes, for the venue that an earlier try has begun to make in this folder, if any did.
    fn unwritten(dir: &Path) -> anyhow::Result<Self> {
        match fs::read(dir.join(DRAFT)) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(Self::blank()),
            text => {
                let Self { venue, store_key, keys, .. } = Self::parse(&text?)?;
                Ok(Self { venue, store_key, keys, ..Self::blank() })
            }
        }
    }

    fn blank() -> Self {
        let mut plan = Self {
            format: FORMAT,
            formats: Formats::V0_5,
            store_key: hex::encode(rand::random::<[u8; 32]>()),
            secrets: Secrets::generate(),
            ..Self::default()
        };
        plan.draw_keys(BROKERS_WITH_KEYS);
        plan
    }

    /// Makes the first keys of the venue and of so many brokers, which name the venue.
    fn draw_keys(&mut self, brokers: u16) {
        let key = |broker| (broker, format!("kh_{}", hex::encode(rand::random::<[u8; 20]>())));
        self.keys = (0..=brokers).map(key).collect();
        self.venue = venue_name(&self.key_hashes(Role::Resolver));
    }

    /// Only a venue that has not marked its store yet can choose how many brokers it begins with.
    fn begin_with_brokers(&mut self, brokers: u16) -> anyhow::Result<()> {
        let had = self.keys.len() - 1;
        if had != usize::from(brokers) {
            ensure!(
                self.is_new() && !self.dir.join(DRAFT).exists(),
                "this venue began with {had} brokers, not {brokers}: add keys with `keelhaul keys add`"
            );
            self.draw_keys(brokers);
        }
        Ok(())
    }

    /// Whether the venue has yet to be bootstrapped.
    pub(crate) fn awaits_bootstrap(&self) -> bool {
        self.dir.join(NEW_MARK).exists()
    }

    pub(crate) fn mark_begun(&self) -> io::Result<()> {
        if self.awaits_bootstrap() {
            fs::remove_file(self.dir.join(NEW_MARK))?;
        }
        fs::File::open(&self.dir)?.sync_all()
    }

    /// Every node, and where it runs.
    pub(crate) fn endpoints(&self) -> BTreeMap<NodeId, Endpoint> {
        self.members.iter().map(|(&id, member)| (id, member.place.clone())).collect()
    }

    /// Makes these the cluster's nodes. One that stays in its place keeps its key, and any other gets a new one.
    /// Those that are `leaving` are among them, since a log may need them to agree to that.
    pub(crate) fn place(
        &mut self,
        endpoints: BTreeMap<NodeId, Endpoint>,
        leaving: Vec<NodeId>,
    ) -> anyhow::Result<()> {
        // Other archives would have other majorities, which could forget what the old ones decided.
        let (before, after) = (count(&self.members, Role::Archive), count(&endpoints, Role::Archive));
        ensure!(
            before == 0 || before == after,
            "this cluster has {before} archives, not {after}; they can be replaced, but their number is fixed"
        );
        for role in LOG_ROLES {
            let staying = endpoints.keys().copied().filter(|id| id.role == role && !leaving.contains(id));
            ensure!(
                staying.clone().all(|id| id.index < REPLICAS_MAX),
                "there can be at most {REPLICAS_MAX} {role}s"
            );
            if self.has_begun()
                && !self.nodes(role).eq(staying)
                && self.founders.iter().all(|id| id.role != role)
            {
                self.founders.extend(Vec::from_iter(self.nodes(role)));
            }
        }
        self.leaving = leaving;
        self.had_mirrors |= count(&self.members, Role::Mirror) > 0 && count(&endpoints, Role::Mirror) == 0;
        let leavers = self.members.extract_if(.., |id, member| endpoints.get(id) != Some(&member.place));
        for (id, _) in Vec::from_iter(leavers) {
            self.accepted_secrets_mut().for_each(|secrets| secrets.forget(id));
        }
        for (id, place) in endpoints {
            self.tls |= !is_loopback(&place.host);
            self.members.entry(id).or_insert(Member {
                place,
                credential: Credential::default(),
                listen: None,
            });
        }
        self.provide_for_members(None)
    }

    /// The sequencers and ledgers that would have to leave their logs, if only these nodes were wanted.
    pub(crate) fn replicas_besides(&self, wanted: &[NodeId]) -> Vec<NodeId> {
        let replicas = LOG_ROLES.into_iter().flat_map(|role| self.nodes(role));
        replicas.filter(|id| self.has_begun() && !wanted.contains(id)).collect()
    }

    /// The nodes that have been taken off the list, and that their logs may still need.
    pub fn leaving(&self) -> &[NodeId] {
        &self.leaving
    }

    fn has_begun(&self) -> bool {
        !self.is_new() && !self.awaits_bootstrap()
    }

    /// Whether it has never been written, so that its venue does not exist yet.
    pub(crate) fn is_new(&self) -> bool {
        !self.dir.join("plan.json").exists()
    }

    /// The nodes that have a role.
    pub(crate) fn nodes(&self, role: Role) -> impl Iterator<Item = NodeId> {
        self.members.keys().copied().filter(move |id| id.role == role)
    }

    fn checked_configs(&self) -> anyhow::Result<Vec<Config>> {
        ensure!(!self.members.is_empty(), "the cluster has no nodes");
        let configs: Vec<Config> = self.members.keys().map(|&id| self.config(id)).collect();
        configs.iter().try_for_each(Config::check)?;
        Ok(configs)
    }

    fn save(&self) -> anyhow::Result<()> {
        self.save_as("plan.json")
    }

    fn save_as(&self, name: &str) -> anyhow::Result<()> {
        write_private(&self.dir.join(name), &serde_json::to_string_pretty(self)?)?;
        // The secrets cannot be made again, so their file's name must be durable too.
        Ok(fs::File::open(&self.dir)?.sync_all()?)
    }

    /// Writes the plan and every node's file, or nothing if any of them would be wrong.
    pub(crate) fn write(&self) -> anyhow::Result<()> {
        let configs = self.checked_configs()?;
        if self.is_new() {
            write_private(&self.dir.join(NEW_MARK), "This venue has not been bootstrapped yet.\n")?;
            // No draft may outlive this, or a folder that lost its plan would begin the same venue again.
            self.save_as(DRAFT)?;
            fs::rename(self.dir.join(DRAFT), self.dir.join("plan.json"))?;
        }
        self.save()?;
        for config in &configs {
            write_private(&self.config_path(config.name), &toml::to_string(config)?)?;
        }
        for file in fs::read_dir(self.dir.join("config"))? {
            let path = file?.path();
            let owner = path.file_name().and_then(|name| name.to_str()?.strip_suffix(".toml")?.parse().ok());
            if owner.is_some_and(|id| !self.members.contains_key(&id)) {
                fs::remove_file(path)?;
            }
        }
        self.write_machine_files(configs)
    }

    pub(crate) fn config(&self, id: NodeId) -> Config {
        let Member { place, credential, listen } = &self.members[&id];
        let fingerprints =
            |id| self.accepted_secrets().map(|it| it.node_keys[id].fingerprint.clone()).collect();
        let signing_seed = |it: &Secrets| it.signing_seed.clone().filter(|_| id.role == Role::Archive);
        let uses_store = matches!(id.role, Role::Archive | Role::Sequencer);
        let versions = if uses_store { self.store_key_versions } else { Default::default() };
        Config {
            name: id,
            http_port: place.port,
            listen: *listen,
            shards: self.shards(),
            slot_ms: self.slot_ms(),
            secret: self.secrets.node_keys[&id].secret.clone(),
            public_certificate: self.public_certificate.clone().filter(|_| id.role == Role::Gateway),
            venue: self.venue.clone(),
            generation: self.generation,
            generation_name: self.generation_name,
            ledger_name: self.ledger_name,
            tables_kept: self.tables_kept.clone(),
            formats: self.formats,
            publish: self.publish,
            publish_number: Some(self.publish_number)
                .filter(|&number| number > 0 && id.role == Role::Archive),
            had_mirrors: self.had_mirrors,
            store: self.store(),
            store_id: self.store_id.clone().filter(|_| uses_store),
            store_key: uses_store.then(|| self.store_key.clone()),
            later_store_keys: self.later_store_keys(versions.newest),
            store_key_in_use: Some(versions.in_use).filter(|&version| version > 0),
            oldest_valid_store_key: Some(versions.oldest_valid).filter(|&version| version > 0),
            memo_key: serde::de::IgnoredAny,
            settings: self.settings.get(&id.role).cloned().unwrap_or_default(),
            nodes: self.members.iter().map(|(&id, member)| (id, member.place.peer_address())).collect(),
            node_keys: self.members.keys().map(|id| (*id, fingerprints(id))).collect(),
            founders: self.founders.clone(),
            leaving: self.leaving.clone(),
            sites: self.sites.clone(),
            faults: self.faults.clone(),
            tls: self.authorities(|name| name == authority_of(id)).map(|authority| Certificates {
                authority,
                certificate: credential.certificate.clone(),
                key: credential.key.clone(),
            }),
            halt_key: matches!(id.role, Role::Sequencer | Role::Referee)
                .then(|| self.secrets.halt_key(self.generation_name)),
            other_halt_key: self
                .other_secrets()
                .filter(|_| id.role == Role::Sequencer)
                .map(|secrets| secrets.halt_key(self.generation_name)),
            signing_seed: signing_seed(&self.secrets),
            next_signing_seed: self.next_secrets().and_then(signing_seed),
            clerk_key: (id.role == Role::Clerk).then(|| self.secrets.clerk_key(self.generation_name)),
            operator_hashes: self
                .accepted_secrets()
                .filter(|_| matches!(id.role, Role::Sequencer | Role::Ledger | Role::Mirror))
                .map(|secrets| blake3::hash(secrets.operator_token(id).as_bytes()).to_string())
                .collect(),
            key_hashes: self.key_hashes(id.role),
            recoveries: match id.role {
                Role::Gateway | Role::Resolver | Role::Mirror => self.recoveries.clone(),
                _ => Recoveries::default(),
            },
            recoveries_hash: recoveries_hash(&self.recoveries),
            end: Some(End {}),
        }
    }

    /// Gateways and resolvers know every broker, and the base ledger knows only the venue, by its token.
    fn key_hashes(&self, role: Role) -> BTreeMap<String, BrokerId> {
        let id =
            |(&broker, key): (&u16, &String)| (hex::encode(KeyProof::of(key).key_id()), BrokerId(broker));
        match role {
            Role::Gateway | Role::Resolver => self.keys.iter().map(id).collect(),
            Role::Ledger => {
                let hashed = |secrets: &Secrets| blake3::hash(secrets.ledger_token.as_bytes()).to_string();
                self.accepted_secrets().map(|secrets| (hashed(secrets), BrokerId::VENUE)).collect()
            }
            _ => BTreeMap::new(),
        }
    }

    pub(crate) fn adopt_keys(&mut self, keys: &keelhaul_recovery::NewKeys) {
        self.recoveries = keys.recoveries.clone();
        self.later_keys.extend(keys.secrets.clone());
    }

    /// What the venue shows to the base ledger's HTTP port. No client needs it.
    pub fn ledger_token(&self) -> &str {
        &self.secrets.ledger_token
    }

    /// Says what to move, if the loss of some one site would stop the venue.
    pub fn check_sites(&self) -> anyhow::Result<()> {
        sites::check_survives_any_loss(&self.checked_configs()?[0].topology(), &self.sites)
    }

    /// What the operator shows to give this replica an order.
    pub(crate) fn operator_token(&self, id: NodeId) -> String {
        self.secrets.operator_token(id)
    }

    /// Where a node's configuration is written.
    pub fn config_path(&self, id: NodeId) -> PathBuf {
        self.dir.join(format!("config/{id}.toml"))
    }

    /// Where `cluster.json` is written.
    pub fn manifest_path(&self) -> PathBuf {
        self.dir.join("cluster.json")
    }

    /// What clients need to know, with the plainest command for each node.
    pub fn manifest(&self) -> Manifest {
        let staying = self.members.iter().filter(|(id, _)| !self.leaving.contains(id));
        let nodes: Vec<NodeEntry> = staying.map(|(&id, member)| self.entry(id, member)).collect();
        let urls =
            |role| nodes.iter().filter(|node| node.role == role).map(|node| node.url.clone()).collect();
        let host =
            |id: NodeId| tls_host(id, &self.members[&id].place.host, self.public_certificate.is_some());
        // A certificate names no port, so on a gateway's host it would pass for the gateway's.
        let is_apart = |id| is_loopback(host(id)) && self.nodes(Role::Gateway).all(|it| host(it) != host(id));
        Manifest {
            gateways: urls(Role::Gateway),
            ledgers: urls(Role::Ledger),
            keys: if self.later_keys.is_empty() { &self.keys } else { &self.later_keys }.clone(),
            gateway_ca: self.authorities(|name| name.parse() == Ok(Role::Gateway)),
            ledger_ca: self.authorities(|name| name.parse() == Ok(Role::Ledger)),
            mirror_ca: self.mirror_authorities(),
            monitoring_ca: self.authorities(|_| true),
            ca: self.authorities(|name| {
                let mut signed = self.members.keys().filter(|&&id| authority_of(id) == name);
                signed.all(|&id| id.role == Role::Gateway || is_apart(id))
            }),
            nodes,
        }
    }

    fn entry(&self, id: NodeId, Member { place, credential, .. }: &Member) -> NodeEntry {
        let host = Some(tls_host(id, &place.host, self.public_certificate.is_some()));
        // A certificate from 0.4 lacks that name until `init`, `up` or `rotate` renews it.
        let host = host.filter(|host| self.tls && credential.names(host)).unwrap_or(&place.host);
        let public = Endpoint { host: host.to_owned(), port: place.port };
        let config = self.config_path(id);
        NodeEntry {
            name: id.to_string(),
            role: id.role,
            pid: None,
            data_dir: Config::default_data_dir(&config),
            command: ["keelhaul", "node", "--config", &config.to_string_lossy()].map(String::from).into(),
            url: format!("{}://{}", if self.tls { "https" } else { "http" }, public.with_port(place.port)),
            address: place.peer_address(),
        }
    }

    pub(crate) fn write_manifest(&self, manifest: &Manifest) -> anyhow::Result<()> {
        for (name, pem) in [
            ("ca.pem", &manifest.gateway_ca),
            ("ledger-ca.pem", &manifest.ledger_ca),
            ("mirror-ca.pem", &manifest.mirror_ca),
        ] {
            pem.iter().try_for_each(|pem| write_private(&self.dir.join(name), pem))?;
        }
        write_private(&self.manifest_path(), &serde_json::to_string_pretty(manifest)?)
    }
}

/// How many of these nodes have a role.
pub fn count<T>(nodes: &BTreeMap<NodeId, T>, role: Role) -> u16 {
    nodes.keys().filter(|id| id.role == role).count() as u16
}

/// The first name of a role that none of these nodes has.
pub fn free_name<T>(nodes: &BTreeMap<NodeId, T>, role: Role) -> anyhow::Result<NodeId> {
    let mut names = (0..=u16::MAX).map(|index| NodeId { role, index });
    names.find(|id| !nodes.contains_key(id)).with_context(|| format!("there are too many {role}s"))
}
