//! Gathers the mirrors' signatures, so that a certificate is at hand whenever an entry is due.
//!
//! Mirrors are never level, so it finds the newest batch that enough of them hold, and asks all to sign that one's header.

use std::{collections::BTreeMap, time::Duration};

use keelhaul_ledger_format::{BatchEnd, Certificate, PublicKey};
use keelhaul_protocol::{
    Io, NodeId, ReplicaClient, Role, Time, Topology,
    archive::{ArchiveMessage, Lookup, LookupResult},
    mirror::{MirrorMessage, Publish, Receipt, Signature, signatures_needed},
    settlement::{BatchNumber, Header},
    timing::log_limited,
};

/// A mirror's word counts for this long, so that none which has been lost for longer is relied on.
const RECEIPT_LIFETIME: Duration = Duration::from_secs(2);
/// A header that lacks signatures for this long is given up for another. It allows for mirrors on other continents.
const ROUND_TIMEOUT: Duration = Duration::from_secs(1);
/// A gateway's word that the backlog overflows counts for this long.
const OVERFLOW_LIFETIME: Duration = Duration::from_millis(500);
const ASK_PERIOD_MIN: Duration = Duration::from_millis(20);
const ASK_PERIOD_MAX: Duration = Duration::from_millis(250);

/// What a mirror last said.
struct Word {
    held: BatchNumber,
    heard_at: Time,
    /// Its signature on the round's header, which has been checked.
    signature: Option<(PublicKey, Signature)>,
}

#[derive(Default)]
pub(crate) struct Certifier {
    publish: Publish,
    mirrors: Vec<NodeId>,
    words: BTreeMap<NodeId, Word>,
    archives: ReplicaClient,
    /// The header that the mirrors are asked to sign, and since when.
    round: Option<(Header, Time)>,
    ask_period: Duration,
    asks_at: Time,
    /// The newest certificate, where it ends, and until when it may be used.
    newest: Option<(Certificate, BatchEnd, Time)>,
    overflows_until: Time,
    /// Whether private batches wait, which need a certificate in any mode.
    pub has_private_batches: bool,
}

impl Certifier {
    pub fn new(id: NodeId, topology: &Topology) -> Self {
        Self {
            publish: topology.publish,
            mirrors: topology.of(Role::Mirror).collect(),
            archives: ReplicaClient::new(id, Role::Archive, topology),
            ask_period: topology.batch_period().clamp(ASK_PERIOD_MIN, ASK_PERIOD_MAX),
            ..Self::default()
        }
    }

    pub fn reconfigure(&mut self, topology: &Topology) {
        if !topology.of(Role::Mirror).eq(self.mirrors.iter().copied()) {
            self.mirrors = topology.of(Role::Mirror).collect();
            (self.words, self.newest) = Default::default();
        }
    }

    pub fn on_overflowing(&mut self, now: Time) {
        self.overflows_until = now + OVERFLOW_LIFETIME;
    }

    pub fn on_lookup_result(&mut self, id: u64, result: &LookupResult, now: Time) {
        let header = if let LookupResult::Headers(headers) = result { headers.first() } else { None };
        if self.archives.on_response(id, header.is_some())
            && let Some(&header) = header
        {
            (self.round, self.asks_at) = (Some((header, now)), now);
            self.words.values_mut().for_each(|word| word.signature = None);
        }
    }

    pub fn on_receipt(&mut self, mirror: NodeId, receipt: &Receipt, now: Time) {
        if !self.mirrors.contains(&mirror) {
            return;
        }
        let known = self.words.get(&mirror).and_then(|word| word.signature);
        let is_true = |signed: &(PublicKey, Signature)| {
            known == Some(*signed)
                || self
                    .round
                    .is_some_and(|(header, _)| signed.0.vouches_for(header.number, &header.hash(), &signed.1))
        };
        let signature =
            receipt.signature.map(|signature| (PublicKey(receipt.key), signature)).filter(is_true);
        self.words.insert(mirror, Word { held: receipt.held, heard_at: now, signature });
        let Some((header, _)) = &self.round else { return };
        let (mut certificate, mut oldest) = (Certificate::blank(header, self.mirrors.len() as u16), now);
        for word in self.words.values().filter(|word| word.signature.is_some()) {
            certificate.signatures.extend(word.signature);
            oldest = oldest.min(word.heard_at);
        }
        if certificate.has_enough_signatures() {
            self.newest = Some((certificate, BatchEnd::after(header), oldest + RECEIPT_LIFETIME));
        }
    }

    /// The last batch that enough mirrors hold.
    fn mirrored(&self) -> Option<BatchNumber> {
        let mut held = Vec::from_iter(self.words.values().map(|word| word.held));
        held.sort_unstable();
        held.into_iter().nth_back(signatures_needed(self.mirrors.len()) - 1)
    }

    /// Asks what is due, about no batch after `last`. Says when to be called again.
    pub fn advance(&mut self, last: BatchNumber, io: &mut dyn Io) -> Time {
        if self.mirrors.is_empty() {
            return Time::MAX;
        }
        let now = io.now();
        self.words.retain(|_, word| now < word.heard_at + RECEIPT_LIFETIME);
        let is_round_over = self.round.is_none_or(|(header, began_at)| {
            now >= began_at + ROUND_TIMEOUT
                || self.newest.as_ref().is_some_and(|(_, end, _)| end.batch == header.number)
        });
        if let Some(from) = self.mirrored().map(|mirrored| mirrored.min(last)).filter(|from| from.0 > 0)
            && self.round.is_none_or(|(header, _)| header.number != from)
            && is_round_over
        {
            self.archives
                .poll(io, |id| ArchiveMessage::Lookup { id, lookup: Lookup::Headers { from, limit: 1 } });
        }
        if now >= self.asks_at {
            self.asks_at = now + self.ask_period;
            let header = self.round.map(|(header, _)| header.into());
            io.send_each(self.mirrors.iter().copied(), MirrorMessage::Ask(header));
        }
        self.asks_at
    }

    /// Whether the mode calls for a certificate just now.
    pub fn is_wanted(&self, now: Time) -> bool {
        match self.publish {
            _ if self.has_private_batches => true,
            Publish::Always => false,
            Publish::Overflow => now < self.overflows_until,
            Publish::Never => true,
        }
    }

    /// A certificate that goes beyond `after`, and its end, if one is wanted and can be had.
    pub fn certificate(&self, after: BatchEnd, now: Time) -> Option<(&Certificate, BatchEnd)> {
        let (certificate, end, expires) = self.newest.as_ref()?;
        (self.is_wanted(now) && *end > after && now < *expires).then_some((certificate, *end))
    }

    /// Logs that an entry goes without a certificate, if that is for want of mirrors.
    pub fn explain_absence(&self, now: Time) {
        let (heard, needed) = (self.words.len(), signatures_needed(self.mirrors.len()));
        if self.is_wanted(now) && heard < needed {
            log_limited!(warn, heard, needed, "too few mirrors answer for a certificate");
        }
    }
}
