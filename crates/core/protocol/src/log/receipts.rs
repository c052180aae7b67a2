//! What gateways and sequencers remember for each other, so that neither kind forgets the log's past by restarting.
//!
//! A gateway keeps a receipt for the furthest point of the log that it has heard of, which makes it a witness to a cold
//! start. A sequencer keeps the word that the log was checked against the base ledger, which lets a gateway start
//! without the ledger. Neither is ever saved, as a disk may be put back.

use keelhaul_clearing::Seq;
use serde::{Deserialize, Serialize};

use super::LogIndex;
use crate::{Hash, chain::ChainHash};

/// A sequencer's word that the log was committed up to a point. It is signed, or a stolen gateway could stop a cold start.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LogReceipt {
    /// The last entry.
    pub index: LogIndex,
    /// The hash of the log up to there.
    pub hash: ChainHash,
    /// A hash of all that, keyed by the [`HaltKey`](crate::keys::HaltKey).
    pub signature: Hash,
}

/// What a gateway tells with each ping.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Testimony {
    /// The furthest that it was given since it accepted the history. Until then it has acknowledged nothing.
    pub receipt: Option<LogReceipt>,
    /// The last transaction that it knows of. It is only shown to operators.
    pub seq: Seq,
    /// Whether that history has passed the check against the base ledger or failed it, if the gateway knows.
    pub verdict: Option<bool>,
}

/// What a sequencer answers, if it has a leader and its log holds the gateway's receipt.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Attestation {
    /// For all that it has committed.
    pub receipt: LogReceipt,
    /// Whether the log has run on since a gateway said that it passed the check.
    pub is_checked: bool,
}
