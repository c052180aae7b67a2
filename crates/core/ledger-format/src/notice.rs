//! The archives' key, challenges and verdicts, as JSON notes on the base ledger's notice board.

use bytes::Bytes;
use keelhaul_protocol::{
    keys::HaltOrder,
    ledger::{Author, Note},
    settlement::BatchNumber,
};
use serde::{Deserialize, Serialize};

use crate::{PublicKey, PublishedKey};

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
        /// See [`PublishedKey::has_unsigned_past`].
        has_unsigned_past: bool,
    },
    /// Revocations, and other closures that no batch has followed, encrypted as an annex is. Only a recovery needs them.
    Postscript(#[serde(with = "keelhaul_protocol::text::bytes")] Bytes),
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
            Self::Key { .. } | Self::Postscript(_) => note.author == Author::Archive,
        })
    }

    /// The postscript that a note is, if it is one.
    pub fn postscript(note: &Note) -> Option<Bytes> {
        let Self::Postscript(sealed) = Self::read(note)? else { return None };
        Some(sealed)
    }

    /// The key that a note publishes, if it does.
    pub fn published_key(note: &Note) -> Option<PublishedKey> {
        let Self::Key { key, has_unsigned_past } = Self::read(note)? else { return None };
        Some(PublishedKey { key, has_unsigned_past, slot: note.slot })
    }
}
