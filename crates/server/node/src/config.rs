//! One node's configuration file, which holds all that the node needs.

use std::{
    collections::BTreeMap,
    net::{IpAddr, Ipv4Addr, Ipv6Addr},
    path::{Path, PathBuf},
    time::Duration,
};

use anyhow::{Context, anyhow, bail, ensure};
use keelhaul_clearing::{BrokerId, PARTITIONS};
use keelhaul_ledger_format::{PublicKey, SigningKey};
use keelhaul_protocol::{
    Formats, Hash, NodeId, Role, Site, Topology,
    keys::{HaltKey, KeyGrant, Keyring},
    mirror::{Publish, signatures_needed},
    recoveries::Recoveries,
    settlement::GenerationName,
};
use keelhaul_runtime::{ClusterView, Faults, Identity, Listing, NodeKey, Tls};
use keelhaul_store::{KeyRing, Location, Owner, SharedStore, StoreKeys, VenueStore};
use serde::{Deserialize, Serialize, de::DeserializeOwned};

use crate::plan::VOTING_ROLES;

/// A sixth of a slot is the batch period, and timers count in milliseconds.
const SLOT_MS_MIN: u64 = 12;
/// A gateway's setting that only a venue in the formats of 0.4 went by. A file that has it still loads.
pub(crate) const RETIRED_SETTING: &str = "vetted_rules";
/// All but one must sign, so more would seldom be up together.
const MIRRORS_MAX: usize = 32;
pub(crate) const CUT_SHORT: &str =
    "it lacks the line `[end]`, so it was cut short, or an older release wrote it: take a fresh copy";

/// The file's contents. It has no `Debug`, so that its secrets cannot slip into a log.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Config {
    /// Which node this is.
    pub name: NodeId,
    /// Where it serves `/health`, `/metrics` and its role's API.
    pub http_port: u16,
    /// The one interface to listen on. By default it is all of them, unless the node's address is loopback.
    pub listen: Option<IpAddr>,
    /// How many shards the executors divide the accounts into.
    pub shards: u16,
    /// The base ledger's slot.
    pub slot_ms: u64,
    /// This node's own key, which the other nodes demand of it, in hexadecimal.
    pub secret: String,
    /// The venue's name, which marks the log, the data folders and the store as its own. It is a hash of the ids of its
    /// first API keys, and no secret.
    pub venue: String,
    /// How many times the venue has been recovered. Nodes of different generations have nothing to do with each other.
    #[serde(default)]
    pub generation: u32,
    /// The name that the base ledger knows this generation by, if a recovery has drawn one.
    pub generation_name: Option<GenerationName>,
    /// The generation that began the base ledger, unless that is the venue's first.
    pub ledger_name: Option<GenerationName>,
    /// For each earlier generation, the last transaction of its tables that the recoveries since have kept.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub tables_kept: Vec<u64>,
    /// Those with which this generation began. A file that 0.4 wrote does not name them.
    #[serde(default, skip_serializing_if = "Formats::is_old")]
    pub formats: Formats,
    /// Which bodies go to the base ledger.
    #[serde(default, skip_serializing_if = "Publish::is_always")]
    pub publish: Publish,
    /// For an archive: the number that ranks that choice among those of other copies of the plan.
    pub publish_number: Option<u64>,
    /// Whether the last mirror was once taken away.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub had_mirrors: bool,
    /// The object store's URL.
    pub store: String,
    /// For an archive or a sequencer: the id that the store there must bear.
    pub store_id: Option<String>,
    /// For an archive or a sequencer: the first secret by which the store's objects prove that they are this venue's.
    pub store_key: Option<String>,
    /// Its later versions, from 1. A running node follows changes to these and to the next two.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub later_store_keys: Vec<String>,
    /// The version that it writes with, unless that is the first.
    pub store_key_in_use: Option<usize>,
    /// The oldest version that is not retired, unless that is the first.
    pub oldest_valid_store_key: Option<usize>,
    /// A poster's file from 0.4 has this, and still loads.
    #[serde(default, skip_serializing)]
    pub memo_key: serde::de::IgnoredAny,
    /// The sequencers and the ledgers that the venue began with, once it has had others.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub founders: Vec<NodeId>,
    /// Those among `nodes` that their logs are to let go. A running node follows changes.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub leaving: Vec<NodeId>,
    /// The settings of the node's role.
    #[serde(default)]
    pub settings: toml::Table,
    /// Where every node listens for the others, as `host:port`. A running node follows changes.
    pub nodes: BTreeMap<NodeId, String>,
    /// The fingerprint of each node's key, and while that is being replaced, of the next or the previous one. A running
    /// node follows changes.
    #[serde(default)]
    pub node_keys: BTreeMap<NodeId, Vec<String>>,
    /// The nodes of each site, the preferred site first. It is empty if the cluster has no sites.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub sites: Vec<SiteMembers>,
    /// For its HTTP port. Required unless every node is on loopback.
    pub tls: Option<Certificates>,
    /// The operator's own certificate, for HTTP clients that ask for one of its names.
    pub public_certificate: Option<PublicCertificate>,
    /// For a sequencer or the referee: the secret that an order to halt is signed with, in hexadecimal.
    pub halt_key: Option<String>,
    /// For a sequencer, while that key is being replaced: the next or the previous one, which is accepted too.
    pub other_halt_key: Option<String>,
    /// For an archive, once `rotate` has replaced the key that signs the ledger's entries: its seed, in hexadecimal.
    pub signing_seed: Option<String>,
    /// For an archive, in the first step of a rotation: that of the key which another may be using already.
    pub next_signing_seed: Option<String>,
    /// For a clerk: the secret that its requests carry, in hexadecimal.
    pub clerk_key: Option<String>,
    /// For a sequencer, a ledger or a mirror: the BLAKE3 of each token with which the operator's commands may give it orders.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub operator_hashes: Vec<String>,
    /// For a gateway or a resolver: the id of each API key that the cluster started with, and its broker. For a
    /// ledger: the BLAKE3 of the venue's token.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub key_hashes: BTreeMap<String, BrokerId>,
    /// For a gateway or a resolver: what brokers are told of each recovery, and the ids of the keys that it made.
    #[serde(default, skip_serializing_if = "Recoveries::is_empty")]
    pub recoveries: Recoveries,
    /// A hash of those, if there are any. It does for their keys what the venue's name does for the first ones.
    pub recoveries_hash: Option<String>,
    /// It is written after all the above, so a copy that was cut short lacks it.
    pub end: Option<End>,
    /// What to do to outgoing messages, for tests. A running node follows changes.
    #[serde(default, skip_serializing_if = "Faults::is_empty")]
    pub faults: Faults,
}

/// The empty table `[end]`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct End {}

/// One site, and the nodes that run there.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct SiteMembers {
    /// The operator's name for the site.
    pub name: String,
    /// Its nodes.
    pub nodes: Vec<NodeId>,
}

/// Two PEM files on the node's own machine. A running node follows changes to them.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct PublicCertificate {
    /// The certificate, and then any intermediate ones.
    pub chain_file: PathBuf,
    /// Its private key.
    pub key_file: PathBuf,
}

/// Three PEM texts.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Certificates {
    /// The certificate of the authority that signs for this node.
    pub authority: String,
    /// This node's certificate.
    pub certificate: String,
    /// Its private key.
    pub key: String,
}

/// The parser's full message quotes the line, which may hold a secret, so this gives only its number.
pub(crate) fn from_toml<T: DeserializeOwned>(text: &str) -> anyhow::Result<T> {
    toml::from_str(text).map_err(|error| {
        let before = error.span().and_then(|span| text.get(..span.start)).unwrap_or_default();
        anyhow!("line {}: {}", before.matches('\n').count() + 1, error.message())
    })
}

impl Config {
    /// Reads a file, and checks everything in it.
    pub fn read(path: &Path) -> anyhow::Result<Self> {
        let text = keelhaul_environment::read_text(path)
            .with_context(|| format!("cannot read {}", path.display()))?;
        Self::parse(&text).with_context(|| format!("{} is wrong", path.display()))
    }

    /// Where a node keeps its files unless told otherwise: beside its configuration.
    pub fn default_data_dir(path: &Path) -> PathBuf {
        path.with_extension("data")
    }

    pub(crate) fn parse(text: &str) -> anyhow::Result<Self> {
        let mut config: Self = from_toml(text)?;
        config.settings.remove(RETIRED_SETTING);
        config.check()?;
        Ok(config)
    }

    pub(crate) fn check(&self) -> anyhow::Result<()> {
        ensure!(self.end.is_some(), CUT_SHORT);
        ensure!(self.nodes.contains_key(&self.name), "{} is not listed under [nodes]", self.name);
        ensure!(self.slot_ms >= SLOT_MS_MIN, "slot_ms must be at least {SLOT_MS_MIN}");
        self.check_addresses()?;
        check_topology(&self.topology())?;
        self.cluster_view()?;
        self.identity()?;
        self.keys()?;
        self.operator_hashes()?;
        self.store_location()?;
        check_settings(self).with_context(|| format!("the {}'s settings", self.name.role))
    }

    fn check_addresses(&self) -> anyhow::Result<()> {
        let mut owners = BTreeMap::new();
        for (&id, address) in &self.nodes {
            let (host, _) =
                split(address).with_context(|| format!("{id}'s address `{address}` is not host:port"))?;
            ensure!(self.tls.is_some() || is_loopback(host), "{id} is off loopback, so [tls] is required");
            if let Some(other) = owners.insert(address, id) {
                bail!("{other} and {id} both have the address {address}");
            }
        }
        let (interface, port) = self.endpoint();
        ensure!(port != self.http_port, "http_port must differ from the port in {}'s address", self.name);
        ensure!(self.tls.is_some() || interface.is_loopback(), "to listen on {interface}, [tls] is required");
        Ok(())
    }

    /// Whether another node with one of these roles is listed on this one's host.
    pub(crate) fn shares_machine_with(&self, roles: &[Role]) -> bool {
        let host =
            |id| split(&self.nodes[id]).map(|(host, _)| if is_loopback(host) { "localhost" } else { host });
        self.nodes
            .keys()
            .any(|id| *id != self.name && roles.contains(&id.role) && host(id) == host(&self.name))
    }

    /// The interface to listen on, and the port for other nodes.
    pub fn endpoint(&self) -> (IpAddr, u16) {
        let (host, port) = split(&self.nodes[&self.name]).expect("addresses were checked");
        let usual = match host.parse::<IpAddr>() {
            Ok(address) if address.is_loopback() => address,
            Ok(IpAddr::V6(_)) => Ipv6Addr::UNSPECIFIED.into(),
            _ if is_loopback(host) => Ipv4Addr::LOCALHOST.into(),
            // A name may have addresses of either family, and this takes both.
            Err(_) if has_ipv6() => Ipv6Addr::UNSPECIFIED.into(),
            _ => Ipv4Addr::UNSPECIFIED.into(),
        };
        (self.listen.unwrap_or(usual), port)
    }

    pub(crate) fn topology(&self) -> Topology {
        let nodes = self.nodes.keys().copied().filter(|id| !self.leaving.contains(id)).collect();
        let numbered = self.sites.iter().zip(0..);
        let sites = numbered.flat_map(|(site, number)| site.nodes.iter().map(move |&id| (id, Site(number))));
        Topology {
            nodes,
            shards: self.shards,
            slot: Duration::from_millis(self.slot_ms),
            sites: sites.collect(),
            founders: self.founders.clone(),
            leaving: self.leaving.clone(),
            publish: self.publish,
            had_mirrors: self.had_mirrors,
            generation_name: self.generation_name.unwrap_or_default(),
        }
    }

    /// The other nodes, and how to reach them.
    pub fn cluster_view(&self) -> anyhow::Result<ClusterView> {
        let listing = |(&id, address): (&NodeId, &String)| {
            let keys =
                self.node_keys.get(&id).with_context(|| format!("{id} is not listed under [node_keys]"))?;
            let keys = keys.iter().map(|key| from_hex(key)).collect::<Result<_, _>>().context("node_keys")?;
            Ok((id, Listing { address: address.clone(), keys }))
        };
        let listings = self.nodes.iter().map(listing).collect::<anyhow::Result<_>>()?;
        Ok(ClusterView { topology: self.topology(), listings, faults: self.faults.clone() })
    }

    /// All in a file that bears on what is sequenced or on what comes of it, and so must be the same in every node's.
    /// The venue's name stands for its first API keys.
    pub(crate) fn terms(&self) -> BTreeMap<&'static str, String> {
        let topology = self.topology();
        let voters = VOTING_ROLES.into_iter().flat_map(|role| topology.founders_of(role));
        let terms = [
            ("venue", self.venue.clone()),
            ("generation", self.generation_label()),
            ("tables_kept", format!("{:?}", self.tables_kept)),
            ("shards", self.shards.to_string()),
            ("slot_ms", self.slot_ms.to_string()),
            ("nodes", voters.map(|id| id.to_string()).collect()),
        ];
        let recoveries_hash = self.recoveries_hash.clone().map(|hash| ("recoveries_hash", hash));
        let ledger_name = self.ledger_name.map(|name| ("ledger_name", name.to_string()));
        terms.into_iter().chain(recoveries_hash).chain(ledger_name).collect()
    }

    /// The generation's number and name, which no generation from another copy of the store shares.
    pub(crate) fn generation_label(&self) -> String {
        self.generation_name.map_or(self.generation.to_string(), |name| format!("{}-{name}", self.generation))
    }

    /// What this node shows to the others.
    pub fn identity(&self) -> anyhow::Result<Identity> {
        let tls =
            self.tls.as_ref().map(|pem| Tls::new(self.name, &pem.authority, &pem.certificate, &pem.key));
        let tls = tls.transpose().context("[tls] cannot be used; take a fresh copy from `keelhaul init`")?;
        let key = NodeKey::new(&from_hex(&self.secret).context("secret")?);
        Ok(Identity { id: self.name, key, terms: self.terms(), tls })
    }

    /// As [`Self::identity`], with the public certificate, whose files only the node's own machine has.
    pub(crate) fn identity_on_own_machine(&self) -> anyhow::Result<Identity> {
        let mut identity = self.identity()?;
        if let Some(PublicCertificate { chain_file, key_file }) = &self.public_certificate {
            let read = |path: &Path| {
                keelhaul_environment::read_text(path)
                    .with_context(|| format!("cannot read {}", path.display()))
            };
            let tls = identity.tls.context("[public_certificate] needs [tls] too")?;
            let tls = tls.with_public_certificate(&read(chain_file)?, &read(key_file)?);
            identity.tls = Some(tls.context("[public_certificate] cannot be used")?);
        }
        Ok(identity)
    }

    pub(crate) fn store_location(&self) -> anyhow::Result<Location> {
        self.store.parse().map_err(anyhow::Error::msg).context("store")
    }

    pub(crate) fn store_owner(&self) -> anyhow::Result<Owner> {
        let key = from_hex(self.store_key.as_deref().unwrap_or_default()).context("store_key")?;
        Ok(Owner { venue: self.venue.clone(), generation: self.generation, key })
    }

    pub(crate) fn store_keys(&self) -> anyhow::Result<KeyRing> {
        let later = self.later_store_keys.iter().map(|key| from_hex(key).context("later_store_keys"));
        let keys = [self.store_owner().map(|owner| owner.key)]
            .into_iter()
            .chain(later)
            .collect::<Result<Vec<_>, _>>()?;
        let [in_use, oldest_valid] =
            [self.store_key_in_use, self.oldest_valid_store_key].map(|it| it.unwrap_or(0));
        ensure!(
            oldest_valid <= in_use && in_use < keys.len(),
            "the versions of the store's key do not fit: take a fresh copy"
        );
        Ok(KeyRing { keys, in_use, oldest_valid })
    }

    /// Opens the store as anyone might, to read what is public.
    pub fn open_public_store(&self) -> anyhow::Result<SharedStore> {
        keelhaul_store::open(&self.store_location()?).context("cannot open the store")
    }

    /// Opens the store as this generation of the venue, which takes the store's key.
    pub fn open_store(&self) -> anyhow::Result<VenueStore> {
        Ok(VenueStore::new(self.open_public_store()?, self.store_owner()?)
            .named(self.generation_name.unwrap_or_default().0)
            .with_keys(StoreKeys::new(self.store_keys()?))
            .with_id(self.store_id.as_deref())
            .keeping(&self.tables_kept))
    }

    /// The keys that are in no log.
    pub(crate) fn keys(&self) -> anyhow::Result<Keyring> {
        ensure!(
            !matches!(self.name.role, Role::Gateway | Role::Resolver)
                || recoveries_hash(&self.recoveries) == self.recoveries_hash,
            "[[recoveries]] are not as `keelhaul recover` wrote them: take a fresh copy, and change keys with `keelhaul keys`"
        );
        Ok(self.recoveries.initial_keys(self.original_keys()?))
    }

    pub(crate) fn original_keys(&self) -> anyhow::Result<Keyring> {
        ensure!(
            !matches!(self.name.role, Role::Gateway | Role::Resolver)
                || venue_name(&self.key_hashes) == self.venue,
            "[key_hashes] are not the keys that this venue began with: take a fresh copy, and change keys with `keelhaul keys`"
        );
        self.key_hashes
            .iter()
            .map(|(hash, &broker)| Ok((from_hex(hash).context("key_hashes")?, KeyGrant::full(broker))))
            .collect()
    }

    pub(crate) fn operator_hashes(&self) -> anyhow::Result<Vec<Hash>> {
        self.operator_hashes.iter().map(|hash| from_hex(hash).context("operator_hashes")).collect()
    }

    /// Where its HTTP port is reached from another machine.
    pub(crate) fn http_address(&self) -> (&str, u16) {
        (split(&self.nodes[&self.name]).expect("addresses were checked").0, self.http_port)
    }

    pub(crate) fn clerk_key(&self) -> anyhow::Result<Hash> {
        from_hex(self.clerk_key.as_deref().unwrap_or_default()).context("clerk_key")
    }

    /// The archives' key, and the one that is about to replace it.
    pub(crate) fn signing_keys(&self) -> anyhow::Result<(SigningKey, Option<PublicKey>)> {
        let [key, next] = [&self.signing_seed, &self.next_signing_seed].map(|seed| {
            let seed = seed.as_deref().map(|seed| from_hex(seed).context("signing_seed")).transpose();
            seed.map(|seed| seed.as_ref().map(SigningKey::replacement))
        });
        Ok((key?.unwrap_or(SigningKey::derive(&self.store_owner()?.key)), next?.map(|next| next.public())))
    }

    /// The halt key, and the other one that is accepted.
    pub(crate) fn halt_keys(&self) -> anyhow::Result<(HaltKey, Option<HaltKey>)> {
        let key = from_hex(self.halt_key.as_deref().unwrap_or_default()).context("halt_key")?;
        let other = self.other_halt_key.as_deref().map(from_hex).transpose().context("other_halt_key")?;
        Ok((HaltKey(key), other.map(HaltKey)))
    }

    /// The role's settings. A key that the role does not know is an error, as it is probably misspelt.
    pub(crate) fn settings<S: DeserializeOwned>(&self) -> anyhow::Result<S> {
        let mut unknown = None;
        let settings =
            serde_ignored::deserialize(self.settings.clone(), |key| unknown = Some(key.to_string()));
        let settings = settings.map_err(|error| anyhow!(error.to_string().trim().replace('\n', " ")))?;
        unknown.map_or(Ok(settings), |key| bail!("there is no setting `{key}`"))
    }
}

/// The first keys decide which requests get sequence numbers, and are in no log. So they give the venue its name, by which
/// every link, data folder and store refuses a node that has other keys.
pub fn venue_name(key_hashes: &BTreeMap<String, BrokerId>) -> String {
    let lines: String = key_hashes.iter().map(|(hash, broker)| format!("{hash} = {}\n", broker.0)).collect();
    hex::encode(&blake3::hash(lines.as_bytes()).as_bytes()[..8])
}

pub fn recoveries_hash(recoveries: &Recoveries) -> Option<String> {
    let text = serde_json::to_vec(recoveries).expect("encoding into memory cannot fail");
    (!recoveries.is_empty()).then(|| hex::encode(&blake3::hash(&text).as_bytes()[..8]))
}

#[derive(Deserialize)]
struct NoSettings {}

/// Checks the settings against what the node's role takes.
fn check_settings(config: &Config) -> anyhow::Result<()> {
    match config.name.role {
        Role::Gateway => config.settings::<keelhaul_gateway::Settings>().map(drop),
        Role::Sequencer => config.settings::<keelhaul_sequencer::Settings>().map(drop),
        Role::Resolver => config.settings::<keelhaul_resolver::Settings>().map(drop),
        Role::Archive => config.settings::<keelhaul_archive::Settings>().map(drop),
        Role::Ledger => config.settings::<keelhaul_base_ledger::Settings>().map(drop),
        Role::Executor | Role::Poster | Role::Referee | Role::Mirror | Role::Clerk => {
            config.settings::<NoSettings>().map(drop)
        }
    }
}

fn check_topology(topology: &Topology) -> anyhow::Result<()> {
    for role in Role::CORE {
        let present = topology.of(role).next().is_some();
        ensure!(present || role == Role::Referee, "a cluster needs at least one {role}");
    }
    let (publish, mirrors) = (topology.publish, topology.of(Role::Mirror).count());
    ensure!(mirrors <= MIRRORS_MAX, "there can be at most {MIRRORS_MAX} mirrors");
    ensure!(
        publish.is_always() || mirrors >= signatures_needed(mirrors),
        "`--publish {publish}` needs at least 2 mirrors, and 3 to go on when one fails: add `--mirrors 3`"
    );
    let shards = topology.shards;
    ensure!((1..=PARTITIONS).contains(&shards), "shards must be from 1 to {PARTITIONS}");
    for shard in 0..shards {
        ensure!(
            topology.of(Role::Executor).any(|executor| executor.index % shards == shard),
            "shard {shard} of {shards} has no executor (executor-N holds shard N mod {shards}); \
             add executors or use fewer shards"
        );
    }
    Ok(())
}

fn from_hex(text: &str) -> anyhow::Result<Hash> {
    hex::FromHex::from_hex(text).map_err(|_| anyhow!("64 hexadecimal digits are expected"))
}

fn split(address: &str) -> Option<(&str, u16)> {
    let (host, port) = address.rsplit_once(':').filter(|(host, _)| !host.is_empty())?;
    Some((host.trim_matches(['[', ']']), port.parse().ok().filter(|&port| port != 0)?))
}

fn has_ipv6() -> bool {
    socket2::Socket::new(socket2::Domain::IPV6, socket2::Type::STREAM, None).is_ok()
}

/// Whether a host name or address is certain to mean this machine.
pub fn is_loopback(host: &str) -> bool {
    host == "localhost" || host.parse::<IpAddr>().is_ok_and(|address| address.is_loopback())
}
