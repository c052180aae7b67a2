//! The ways in which a chain can be wrong, and in which a check can fail to happen.

use keelhaul_clearing::{Seq, TooOld};
use keelhaul_ledger_format::{DecodeError, Flaw, Mismatch, Ruling};
use keelhaul_protocol::{ledger::Height, settlement::BatchNumber};
use serde::{Deserialize, Serialize};

/// Why an audit did not pass.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// The ledger proves the venue wrong.
    #[error(transparent)]
    Wrong(#[from] InvalidBatch),
    /// The chain holds up to a change of feature level, beyond which this release cannot follow it.
    #[error("could not check: {0}")]
    TooOld(TooOld),
    /// The ledger has only a certificate for this batch, and no source of bodies was given.
    #[error("could not check: the ledger has a certificate in the place of batch {}, so name a mirror, a gateway or the store with --bodies", .0.0)]
    Certified(BatchNumber),
    /// This batch may have been executed under a header that a rewrite or a correction has replaced.
    #[error("could not check: after a rewrite or a correction the venue anchors batch {} anew, so audit again, and if this recurs, without the state file", .0.0)]
    Replaced(BatchNumber),
    /// A saved audit had seen this batch on a ledger that is lost, and the new one has another or none in its place.
    #[error("history has changed: the new ledger lacks batch {} as the saved audit saw it on the old one", .0.0)]
    Changed(BatchNumber),
    /// Nothing is proven either way.
    #[error("could not check: {0}")]
    Unchecked(String),
}

/// The first batch that does not hold.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
#[error("batch {} is wrong: {defect}", batch.0)]
pub struct InvalidBatch {
    /// The batch.
    pub batch: BatchNumber,
    /// What is wrong with it.
    pub defect: Defect,
}

/// What can be wrong with a batch. Each message is its documentation.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
#[expect(missing_docs, reason = "the messages say it")]
pub enum Defect {
    #[error("the venue's entry at height {} is unreadable", .0.0)]
    UnreadableEntry(Height),
    #[error("the entry at height {} misstates what the ledger holds", .0.0)]
    FalseWatermarks(Height),
    #[error("there is a gap: batch {} stands in its place", .0.0)]
    Gap(BatchNumber),
    #[error("there is a duplicate: batch {} is posted again in its place", .0.0)]
    Duplicate(BatchNumber),
    #[error("its sequence numbers do not follow those of the batch before")]
    Range,
    #[error("it is not linked to the header before it")]
    Parent,
    #[error("it does not start from the state root before it")]
    PreviousRoot,
    #[error("its body comes before its header")]
    Unanchored,
    #[error("its body cannot be decoded")]
    Undecodable,
    #[error("its transactions are not those that its header commits to")]
    Transactions,
    #[error("transaction {0} is malformed")]
    Malformed(Seq),
    #[error("re-execution gives other results")]
    Results,
    #[error("re-execution gives another state root")]
    Root,
    #[error(
        "the venue's entry at height {} is of format version {}, which this release does not read; a chain is \
         never converted, so audit it with the release that made it",
        .0.0, .1
    )]
    OtherVersion(Height, u8),
    #[error("the certificate at height {} does not hold", .0.0)]
    FalseCertificate(Height),
    #[error("its body is of codec version {0}, which needs a later release")]
    LaterCodec(u8),
}

impl From<Mismatch> for Defect {
    fn from(mismatch: Mismatch) -> Self {
        match mismatch {
            Mismatch::Gap(batch) => Self::Gap(batch),
            Mismatch::Duplicate(batch) => Self::Duplicate(batch),
            Mismatch::Range => Self::Range,
            Mismatch::Parent => Self::Parent,
            Mismatch::PreviousRoot => Self::PreviousRoot,
        }
    }
}

impl Defect {
    /// What the fold's ruling on the entry at a height holds against the venue.
    pub(crate) fn of(ruling: Ruling, height: Height) -> Option<Self> {
        Some(match ruling {
            Ruling::Counts | Ruling::Skipped => return None,
            Ruling::Unreadable(DecodeError::Version(version)) => Self::OtherVersion(height, version),
            Ruling::Unreadable(DecodeError::Foreign) => Self::UnreadableEntry(height),
            Ruling::Flawed(Flaw::Header(_, mismatch)) => mismatch.into(),
            Ruling::Flawed(Flaw::Certificate) => Self::FalseCertificate(height),
            Ruling::Flawed(Flaw::Watermarks) => Self::FalseWatermarks(height),
        })
    }

    /// Whether it shows only that this release cannot read the ledger, and not that the venue is wrong.
    pub fn is_unknown_format(self) -> bool {
        matches!(self, Self::OtherVersion(..) | Self::LaterCodec(_))
    }
}
