//! Challenges and verdicts, as JSON notes on the base ledger's notice board.

use bytes::Bytes;
use keelhaul_protocol::{
    keys::HaltOrder,
    ledger::{Author, Note},
    settlement::BatchNumber,
};
use serde::{Deserialize, Serialize};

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
}

impl Notice {
    /// The body of its note.
    pub fn encode(&self) -> Bytes {
        serde_json::to_vec(self).expect("encoding into memory cannot fail").into()
    }

    /// What a note says, if it is a challenge from anyone or a verdict from the referee.
    pub fn read(note: &Note) -> Option<Self> {
        let notice = serde_json::from_slice(&note.body).ok()?;
        (matches!(notice, Self::Challenge(_)) || note.author == Author::Referee).then_some(notice)
    }
}
