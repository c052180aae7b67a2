//! What `keelhaul submit` recorded of its runs before a file was known by its name alone.
//!
//! Nothing makes these any more. Stored logs, annexes and checkpoints hold them, and must still be read.

use keelhaul_clearing::BrokerId;
use serde::{Deserialize, Serialize};

use crate::log::StreamId;

/// Half of a BLAKE3 hash.
pub type Digest = [u8; 16];

/// One version of a file, and the stream on which it was sent.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FileRun {
    /// The stream.
    pub stream: StreamId,
    /// Of all its transactions.
    pub contents: Digest,
    /// Of its first.
    pub first: Digest,
    /// Whose its first is.
    pub first_by: BrokerId,
    /// Of its last, or of its path.
    #[serde(rename = "path")]
    pub last: Option<Digest>,
}

/// What a run said of itself.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum RunChange {
    /// It began.
    Begin(FileRun),
    /// The version with these contents finished, and so did those that began before it on this stream. Without
    /// contents, all of them were given up.
    End(StreamId, Option<Digest>),
}

impl RunChange {
    /// The stream that it is about.
    pub fn stream(&self) -> &StreamId {
        let (Self::Begin(FileRun { stream, .. }) | Self::End(stream, _)) = self;
        stream
    }
}
