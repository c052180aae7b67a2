//! Which of the two links to a peer a message takes.

use keelhaul_protocol::{Message, NodeId, results::ResultMessage};
use serde::{Deserialize, Serialize};

/// What a link carries. An answer to a read may have many megabytes, and TCP lets nothing overtake it. So reads have a
/// connection and a queue of their own, and can neither delay a result nor take its room.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Traffic {
    #[default]
    Main,
    Reads,
}

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub struct Link {
    pub peer: NodeId,
    pub traffic: Traffic,
}

impl Link {
    /// The main link to a peer, and the one for reads.
    pub fn both(peer: NodeId) -> [Self; 2] {
        [Traffic::Main, Traffic::Reads].map(|traffic| Self { peer, traffic })
    }

    pub fn for_message(peer: NodeId, message: &Message) -> Self {
        use ResultMessage::{QueuedReads, Read, ReadResult};
        let is_of_reads =
            matches!(message, Message::Results(Read { .. } | ReadResult { .. } | QueuedReads(_)));
        Self { peer, traffic: if is_of_reads { Traffic::Reads } else { Traffic::Main } }
    }

    pub fn main(self) -> Self {
        Self { traffic: Traffic::Main, ..self }
    }
}
