//! How the two ends of a new connection learn who the other is.
//!
//! Each sends a [`Hello`], and answers the other's with a hash of both, keyed by the cluster's secret. Under
//! TLS the name must also be the one in the certificate. The address must be the one that the listener has
//! for that name, which shuts out a replaced machine that comes back to life.

use std::{collections::BTreeMap, io, ops::RangeInclusive};

use keelhaul_protocol::{Hash, NodeId};
use rustls::pki_types::CertificateDer;
use serde::{Deserialize, Serialize};

use crate::{
    config::Identity,
    frame::{Frames, invalid},
    tls,
};

/// Raise it in each release that adds a message. docs/formats.md says what else such a release must keep to.
const WIRE_VERSION: u32 = 5;
/// A release works with the one before and the one after, so that nodes can be upgraded one at a time. But 0.2, which
/// spoke version 3 and accepted 4, has no hash chain. So it and this release refuse each other.
const WIRE_VERSIONS_ACCEPTED: RangeInclusive<u32> = WIRE_VERSION..=WIRE_VERSION + 1;
/// Room for the longest host name, and all that a stranger can make a node hold.
const HANDSHAKE_BYTES_MAX: usize = 512;

/// All that a handshake needs: who this node is, and where every node listens.
pub struct Membership {
    pub identity: Identity,
    pub addresses: BTreeMap<NodeId, String>,
}

#[derive(Serialize, Deserialize)]
struct Hello {
    version: u32,
    from: NodeId,
    address: String,
    nonce: [u8; 16],
}

/// One end's progress.
pub struct Handshake {
    dialed: Option<NodeId>,
    ours: Hello,
    theirs: Option<Hello>,
}

impl Handshake {
    /// Says hello, to the peer that was dialed or to whoever has called.
    pub fn start(membership: &Membership, dialed: Option<NodeId>, outbox: &mut Frames) -> Self {
        let from = membership.identity.id;
        let address = membership.addresses.get(&from).cloned().unwrap_or_default();
        let ours = Hello { version: WIRE_VERSION, from, address, nonce: rand::random() };
        outbox.push(&ours);
        Self { dialed, ours, theirs: None }
    }

    /// Takes in what has arrived. Returns the peer once it has proved who it is.
    pub fn advance(
        &mut self,
        membership: &Membership,
        certificate: Option<&CertificateDer>,
        inbox: &mut Frames,
        outbox: &mut Frames,
    ) -> io::Result<Option<NodeId>> {
        let secret = &membership.identity.secret;
        if self.theirs.is_none()
            && let Some(theirs) = inbox.pop(HANDSHAKE_BYTES_MAX)?
        {
            outbox.push(proof(secret, &self.ours, &theirs).as_bytes());
            self.theirs = Some(theirs);
        }
        let Some(theirs) = &self.theirs else { return Ok(None) };
        let Some(shown) = inbox.pop::<Hash>(HANDSHAKE_BYTES_MAX)? else { return Ok(None) };
        let mut accepted = std::iter::once(secret).chain(&membership.identity.other_secret);
        if !accepted.any(|secret| proof(secret, theirs, &self.ours) == shown) {
            return Err(invalid("it does not know the cluster's secret"));
        }
        if membership.identity.tls.is_some() {
            tls::check_name(certificate.ok_or_else(|| invalid("it showed no certificate"))?, theirs.from)?;
        }
        self.check_membership(membership, theirs)?;
        Ok(Some(theirs.from))
    }

    /// Whether the peer runs a later release, and so may send messages that this one does not know.
    pub fn is_peer_newer(&self) -> bool {
        self.theirs.as_ref().is_some_and(|theirs| theirs.version > WIRE_VERSION)
    }

    fn check_membership(&self, membership: &Membership, hello: &Hello) -> io::Result<()> {
        let Hello { version, from, address, .. } = hello;
        if !WIRE_VERSIONS_ACCEPTED.contains(version) {
            return Err(invalid(format!(
                "{from} runs a release of Keelhaul that cannot work with this one: it speaks version {version}, not {WIRE_VERSION}"
            )));
        }
        if *from == self.ours.from || self.dialed.is_some_and(|dialed| dialed != *from) {
            return Err(invalid(format!("{from} was not expected on this connection")));
        }
        if membership.addresses.get(from) != Some(address) {
            return Err(invalid(format!("the configuration has no {from} at {address}")));
        }
        Ok(())
    }
}

/// Comparing the result takes constant time.
fn proof(secret: &Hash, sender: &Hello, receiver: &Hello) -> blake3::Hash {
    let both = postcard::to_stdvec(&(sender, receiver)).expect("encoding into memory cannot fail");
    blake3::keyed_hash(secret, &both)
}

#[test]
fn the_format_is_pinned() {
    keelhaul_golden::Schema::default().with::<Hello>("the first frame").assert_pinned("handshake");
}
