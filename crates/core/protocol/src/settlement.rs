//! Batches, and how far they have come on the base ledger.

use std::{fmt, str::FromStr};

use keelhaul_clearing::Seq;
pub use keelhaul_public_types::BatchNumber;
use serde::{Deserialize, Deserializer, Serialize, Serializer, de::Error};

use crate::{Hash, ledger::Revision};

/// What binds the venue to a batch.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Header {
    /// Its place in the chain.
    pub number: BatchNumber,
    /// Its first transaction.
    pub first: Seq,
    /// Its last. No batch is empty.
    pub last: Seq,
    /// The hash of the header before, or zeros for batch 1.
    #[serde(with = "crate::text::hash")]
    pub parent: Hash,
    /// The state root before it.
    #[serde(with = "crate::text::hash")]
    pub previous_root: Hash,
    /// The state root after it.
    #[serde(with = "crate::text::hash")]
    pub root: Hash,
    /// Plain BLAKE3 of its transactions' canonical encodings, back to back.
    #[serde(with = "crate::text::hash")]
    pub transactions_hash: Hash,
    /// Plain BLAKE3 of its outcomes' canonical encodings, back to back.
    #[serde(with = "crate::text::hash")]
    pub results_hash: Hash,
}

impl Header {
    /// Whether both commit to the same transactions under the same numbers, whatever they say came of them.
    pub fn has_transactions_of(&self, other: &Self) -> bool {
        (self.first, self.last, self.transactions_hash) == (other.first, other.last, other.transactions_hash)
    }

    /// Plain BLAKE3 of its canonical encoding.
    pub fn hash(&self) -> Hash {
        blake3::hash(&postcard::to_stdvec(self).expect("encoding into memory cannot fail")).into()
    }
}

/// Tells one generation of a venue from every other. Each recovery draws one, and until the first it is zeros. Text
/// formats write it in hexadecimal.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct GenerationName(pub [u8; 16]);

impl fmt::Display for GenerationName {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.pad(&hex::encode(self.0))
    }
}

impl FromStr for GenerationName {
    type Err = hex::FromHexError;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        hex::FromHex::from_hex(text).map(Self)
    }
}

impl Serialize for GenerationName {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        if to.is_human_readable() { to.collect_str(self) } else { self.0.serialize(to) }
    }
}

impl<'de> Deserialize<'de> for GenerationName {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        if from.is_human_readable() {
            String::deserialize(from)?.parse().map_err(D::Error::custom)
        } else {
            Deserialize::deserialize(from).map(Self)
        }
    }
}

/// How the venue's history compares with the newest header on the base ledger.
///
/// Each header holds the hash of the one before, so if the newest is the venue's own then all of them are.
/// They can differ only if the venue has lost history, as when its disks were restored from an earlier copy.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ForkCheck {
    /// That header's batch.
    pub batch: BatchNumber,
    /// Its last transaction.
    pub seq: Seq,
    /// What the archives have in its place.
    pub finding: Finding,
    /// Whether the poster has lost touch with the ledger, which may have newer headers by now.
    pub is_stale: bool,
}

/// What the archives have in the place of a header on the base ledger.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Finding {
    /// The same header, or else the ledger has none yet.
    Same,
    /// No header, on an archive that has caught up with the log: the venue seems to have lost that batch.
    Missing,
    /// Another header: the venue's history has forked from the ledger's.
    Different,
}

impl ForkCheck {
    /// Explains to an operator why the venue cannot go on, unless it can. Archives that lack a header may only be
    /// catching up, so nothing is called lost unless the log itself is known to end before it.
    pub fn objection(&self, is_log_short: bool) -> Option<String> {
        let Self { batch: BatchNumber(batch), seq, finding, .. } = self;
        let advice = "if it was restored from an earlier copy, stop it, and run `keelhaul recover`";
        match finding {
            Finding::Same => None,
            Finding::Missing if !is_log_short => {
                Some(format!("the archives have yet to reach batch {batch}, which is on the base ledger"))
            }
            Finding::Missing => Some(format!(
                "the base ledger holds transactions that this venue lacks, up to {seq} in batch {batch}; {advice}"
            )),
            Finding::Different => Some(format!(
                "this venue's history contradicts the base ledger at or before batch {batch}; {advice}"
            )),
        }
    }
}

/// What a poster last saw on the base ledger. It is sent at every change and at least twice a second, but only
/// while the ledger's headers are known to be the venue's own.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct SettlementProgress {
    /// The head that it was read under. There is none for what a node only remembers, which any view of the ledger outranks.
    pub revision: Option<Revision>,
    /// The last transaction whose header is on the ledger.
    pub anchored: Seq,
    /// The last whose whole batch is, or else a certificate for it.
    pub certified: Seq,
    /// The last whose batch is deeper than any rewrite.
    pub finalized: Seq,
    /// The last that no poster will need to read from an archive again.
    pub released: Seq,
    /// How fast full entries shrink the backlog, which is measured before compression.
    pub drain_bytes_per_second: u64,
    /// How many rewrites the ledger has made.
    pub rewrites: u64,
    /// The last transaction before the first certificate.
    pub before_certificates: Option<Seq>,
    /// The last final entry up to which archives have found their own bytes on the ledger.
    pub vouched: crate::ledger::Height,
    /// Whether `certified` and `finalized` are all that the ledger claims.
    pub coverage: Coverage,
}

/// How the stages that are vouched for compare with those that the ledger claims.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Coverage {
    /// They are the same.
    #[default]
    Whole,
    /// The entries that claim more have yet to be compared. So the stages are only lower bounds, and may even be 0.
    Behind(Claimed),
    /// The next entry is false, so nothing more can be vouched for.
    Refuted(Claimed),
}

/// The stages that the ledger's entries claim.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Claimed {
    /// By its last included entry.
    pub certified: Seq,
    /// By its last final one.
    pub finalized: Seq,
}

impl SettlementProgress {
    /// The last transaction up to which the ledger has every body.
    pub fn published(&self) -> Seq {
        self.before_certificates.map_or(self.certified, |before| before.min(self.certified))
    }

    /// Whether the stages after `anchored` are only lower bounds.
    pub fn is_behind(&self) -> bool {
        matches!(self.coverage, Coverage::Behind(_))
    }

    /// What still holds of it once the ledger may have gone on.
    #[must_use]
    pub fn remembered(&self) -> Self {
        let claimed = Claimed { certified: self.anchored, finalized: Seq(0) };
        Self { revision: None, coverage: Coverage::Behind(claimed), ..self.clone() }
    }

    /// The newer of two reports. If that falls short of the ledger's claims, it keeps what the other has vouched for.
    #[must_use]
    pub fn merge(self, known: Option<&Self>) -> Self {
        let Some(known) = known.cloned() else { return self };
        let (mut newer, older) = if self.revision >= known.revision { (self, known) } else { (known, self) };
        let (Coverage::Behind(claimed) | Coverage::Refuted(claimed)) = newer.coverage else { return newer };
        let standing = if older.rewrites == newer.rewrites { older.certified } else { older.finalized };
        newer.certified = newer.certified.max(standing.min(claimed.certified));
        // A memory knows of no claims, but a ledger that was read may have lost or corrected what was final.
        let finalized = if newer.revision.is_some() { claimed.finalized } else { older.finalized };
        newer.finalized = newer.finalized.max(finalized.min(newer.certified));
        newer.released = newer.released.max(older.released.min(newer.finalized));
        newer.vouched = newer.vouched.max(older.vouched);
        newer
    }

    /// Whether nobody can have vouched for more under that head, so that its stages can be shown as facts.
    pub fn is_conclusive(&self) -> bool {
        self.revision.is_some()
            && match self.coverage {
                Coverage::Behind(claimed) => {
                    self.certified >= claimed.certified && self.finalized >= claimed.finalized
                }
                Coverage::Whole | Coverage::Refuted(_) => true,
            }
    }
}
