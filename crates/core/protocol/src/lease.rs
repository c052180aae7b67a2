//! How the sequencers learn that their generation is still the venue's.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::{clocks::StoreTime, ledger::Request};

/// A question about the lease, or its answer.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[expect(missing_docs, reason = "the variants' comments cover the fields")]
pub enum LeaseMessage {
    /// To the archives and the other sequencers, with a random id.
    Ask(u64),
    /// For how much longer the sender's own confirmation lasts, and what the store's clock shows, if it has just read that.
    Answer { id: u64, left: Duration, store_time: Option<StoreTime> },
    /// To a replica of the ledger, which answers as it would the public.
    ReadLedger { id: u64, request: Request },
    /// As `Ask`, from a gateway that hears no sequencer to the archives.
    AskForRepeats(u64),
}
