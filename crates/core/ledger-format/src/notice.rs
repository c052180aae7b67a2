//! The archives' key, challenges, verdicts and corrections, as JSON notes on the base ledger's notice board.

use bytes::Bytes;
use keelhaul_protocol::{
    keys::HaltOrder,
    ledger::{Author, Height, Note},
    settlement::{BatchNumber, GenerationName},
};
use serde::{Deserialize, Serialize};

use crate::PublicKey;

/// The referee's decision on a challenge.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Verdict {
    /// The batch that was challenged.
    pub batch: BatchNumber,
    /// If the challenge is upheld, the first wrong batch: the one challenged, one that it builds on, or the one in whose
    /// place the venue began to post it again.
    pub wrong: Option<BatchNumber>,
    /// What re-execution found.
    pub reason: String,
    /// If the challenge is upheld, what the sequencers need to see before they halt the venue.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub halt: Option<HaltOrder>,
    /// If an entry misstates what the ledger holds, or cannot be decoded: the height before the first such. No watermark
    /// above it is believed.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub last_good: Option<Height>,
}

/// The venue takes back the end of its chain, as far as that is included by now. A new generation posts it again.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Correction {
    /// It counts only as the next in number, from 1, so of two at once only one does.
    pub number: usize,
    /// The generation that the chain belongs to from here on.
    pub generation: GenerationName,
    /// No batch before this one was in doubt.
    pub batch: BatchNumber,
    /// The last entry that stays.
    pub after: Height,
}

/// The venue has lost its base ledger, and posts its batches again on this one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NewLedger {
    /// The generation that began it, by whose name an auditor accepts it.
    pub generation: GenerationName,
    /// How many batches the venue says that it has kept.
    pub batches: u64,
}

/// A note that concerns the venue.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Notice {
    /// Somebody says that this batch is wrong.
    Challenge(BatchNumber),
    /// The referee has decided.
    Verdict(Verdict),
    /// The venue signs its entries with this key. Only the first such note counts.
    Key {
        /// The key.
        key: PublicKey,
        /// See [`PublishedKey::has_unsigned_past`](crate::PublishedKey::has_unsigned_past).
        has_unsigned_past: bool,
    },
    /// Revocations, and other closures that no batch has followed, encrypted as an annex is. Only a recovery needs them.
    Postscript(#[serde(with = "keelhaul_protocol::text::bytes")] Bytes),
    /// The venue has replaced its key.
    NewKey {
        /// It counts only as the next in number, from 1.
        number: usize,
        /// The key.
        key: PublicKey,
    },
    /// A halt is lifted, as the fault is being mended.
    Correction(Correction),
    /// A halt is lifted, as the venue has executed its batches again and found no fault. The referee then decides anew.
    Withdrawal {
        /// The generation that goes on.
        generation: GenerationName,
        /// The batch that the verdict had called wrong.
        batch: BatchNumber,
    },
    /// This ledger is not the venue's first. Only the first such note counts.
    NewLedger(NewLedger),
}

impl Notice {
    /// The body of its note.
    pub fn encode(&self) -> Bytes {
        serde_json::to_vec(self).expect("encoding into memory cannot fail").into()
    }

    /// What a note says, if its author may say that.
    pub fn read(note: &Note) -> Option<Self> {
        serde_json::from_slice(&note.body).ok().filter(|notice| match notice {
            Self::Challenge(_) => true,
            Self::Verdict(_) => note.author == Author::Referee,
            Self::Key { .. }
            | Self::Postscript(_)
            | Self::NewKey { .. }
            | Self::Correction(_)
            | Self::NewLedger(_)
            | Self::Withdrawal { .. } => note.author == Author::Archive,
        })
    }

    /// The postscript that a note is, if it is one.
    pub fn postscript(note: &Note) -> Option<Bytes> {
        let Self::Postscript(sealed) = Self::read(note)? else { return None };
        Some(sealed)
    }

    /// If it ends every verdict that was upheld before it: the generation that says so, and the first batch that was in doubt.
    pub fn lifting(&self) -> Option<(GenerationName, BatchNumber)> {
        match *self {
            Self::Correction(Correction { generation, batch, .. })
            | Self::Withdrawal { generation, batch } => Some((generation, batch)),
            _ => None,
        }
    }
}
