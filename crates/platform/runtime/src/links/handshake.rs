//! How the two ends of a new connection learn who the other is.
//!
//! TLS has shown each end the other's key. The caller then sends a [`Hello`], and is answered with one. Each must give
//! the name under which that key is listed, and the same terms.

use std::{collections::BTreeMap, io};

use keelhaul_protocol::{Hash, NodeId, Role};
use serde::{Deserialize, Deserializer, Serialize};

use super::link::Traffic;
use crate::{
    config::{Identity, Listing},
    frame::invalid,
    node_key::Sessions,
};

/// Raise it whenever a message changes. A node runs only beside its own, so messages may change freely, but for the start of a [`Hello`].
/// 0.5 spoke 8, and took 9 too.
const WIRE_VERSION: u32 = 13;
/// The only terms that count on a link with a ledger. The base ledger outlives every generation of the venue, and an old
/// one must still reach it, to learn that it has been replaced. But no node may hear a lost ledger once another has its place.
const LEDGER_TERMS: [&str; 4] = ["venue", "slot_ms", "nodes", "ledger_name"];
/// Room for a dozen terms.
pub const HELLO_BYTES_MAX: usize = 512;

#[derive(Clone, Serialize, Deserialize)]
pub struct Hello {
    version: u32,
    pub from: NodeId,
    /// Drawn at the start. It tells apart two processes that run from copies of one file.
    pub process: u64,
    terms: BTreeMap<String, Hash>,
    /// What the caller has dialed for.
    #[serde(deserialize_with = "unless_absent")]
    pub traffic: Traffic,
}

/// Another release's hello may end sooner, and must still be read, so that its refusal can name the cause.
fn unless_absent<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Traffic, D::Error> {
    Ok(Traffic::deserialize(deserializer).unwrap_or_default())
}

impl Hello {
    pub fn with(&self, traffic: Traffic) -> Self {
        Self { traffic, ..self.clone() }
    }
}

/// All that a handshake needs: who this node is, and who the others are.
pub struct Membership {
    pub identity: Identity,
    pub listings: BTreeMap<NodeId, Listing>,
    pub sessions: Sessions,
    pub hello: Hello,
}

impl Membership {
    pub fn new(identity: Identity, listings: BTreeMap<NodeId, Listing>, process: u64) -> Self {
        let keys = listings.values().flat_map(|listing| listing.keys.iter().copied()).collect();
        let hashed =
            |(name, value): (&&str, &String)| ((*name).into(), blake3::hash(value.as_bytes()).into());
        let terms = identity.terms.iter().map(hashed).collect();
        let hello =
            Hello { version: WIRE_VERSION, from: identity.id, process, terms, traffic: Traffic::Main };
        Self { sessions: Sessions::new(&identity.key, keys), identity, listings, hello }
    }

    /// Whether that node may show that key.
    pub fn lists(&self, id: NodeId, key: &Hash) -> bool {
        self.listings.get(&id).is_some_and(|listing| listing.keys.contains(key))
    }

    /// Judges the hello of a peer that has shown `key`.
    pub fn check(&self, hello: &Hello, key: &Hash, dialed: Option<NodeId>) -> io::Result<()> {
        let Hello { version, from, terms, .. } = hello;
        if !self.lists(*from, key) {
            return Err(invalid(format!("it claims to be {from}, and has shown another node's key")));
        }
        if *version != WIRE_VERSION {
            let age = if *version < WIRE_VERSION { "an older" } else { "a later" };
            return Err(invalid(format!(
                "{from} runs {age} release of Keelhaul (protocol {version}, not {WIRE_VERSION}), and nodes run only beside their \
                 own: stop every node, install one release everywhere, and start them all"
            )));
        }
        if *from == self.identity.id || dialed.is_some_and(|dialed| dialed != *from) {
            return Err(invalid(format!("{from} was not expected on this connection")));
        }
        let is_with_ledger = [from.role, self.identity.id.role].contains(&Role::Ledger);
        let counts = |name: &str| !is_with_ledger || LEDGER_TERMS.contains(&name);
        match self.hello.terms.iter().find(|&(name, value)| counts(name) && terms.get(name) != Some(value)) {
            Some((name, _)) => Err(invalid(format!(
                "{from}'s file and this node's differ in `{name}`: restart the one that is out of date with a fresh copy"
            ))),
            None => Ok(()),
        }
    }
}

#[test]
fn the_format_is_pinned() {
    keelhaul_golden::Schema::default().with::<Hello>("the first frame").assert_pinned("handshake");
}

#[test]
fn a_node_of_another_release_is_refused_and_told_apart() {
    let (key, [own, peer]) =
        (|seed| crate::NodeKey::new(&[seed; 32]), [0, 1].map(|index| NodeId { role: Role::Ledger, index }));
    let listings = [(peer, Listing { address: String::new(), keys: vec![key(1).fingerprint()] })].into();
    let membership =
        Membership::new(Identity { id: own, key: key(0), terms: BTreeMap::new(), tls: None }, listings, 0);
    let check = |version| {
        // It has only what every release's begins with.
        let start = postcard::to_allocvec(&(version, peer, 1u64, BTreeMap::<String, Hash>::new())).unwrap();
        let hello: Hello = postcard::from_bytes(&start).unwrap();
        membership.check(&hello, &key(1).fingerprint(), None).map_err(|error| error.to_string())
    };
    assert_eq!(check(WIRE_VERSION), Ok(()));
    assert!(check(WIRE_VERSION - 1).unwrap_err().contains("ledger-1 runs an older release"));
    assert!(check(WIRE_VERSION + 1).unwrap_err().contains("ledger-1 runs a later release"));
}

#[test]
fn the_wire_version_is_raised_whenever_a_message_changes() {
    let schemas = concat!(
        include_str!("../../../../../tests/golden/messages.schema"),
        include_str!("../../../../../tests/golden/consensus.schema")
    );
    let hash = blake3::hash(schemas.as_bytes()).to_hex();
    assert_eq!((WIRE_VERSION, &hash[..8]), (13, "da2d209b"), "raise the version, and then note both here");
}
