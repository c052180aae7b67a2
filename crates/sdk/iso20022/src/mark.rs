//! Which message an entry of the stream came from, and which were rejected.
//!
//! A mark is a trade whose value overflows, so it fails in every state. Its two numbers hold digests, which therefore reach
//! every copy of the command, and outlast a recovery that loses all notes. One stands just before each `instruct`, and one
//! for each message that was rejected for a cause that may pass, so that no resend of it is ever accepted.

use keelhaul_clearing::{AccountId, Amount, AssetId, BrokerId, Movement, Operation, Price, Transaction};
use serde::{Deserialize, Serialize};

use crate::{
    request::Message,
    state::{Digest, digest},
};

const NO_ASSET: AssetId = AssetId(u32::MAX);
const LARGE: u64 = 1 << 62;

#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Mark(u64, u64);

impl Mark {
    /// It goes before this message's `instruct`.
    pub fn naming(message: &Message) -> Self {
        Self(large(digest(&message.tx_id)), large(message.digest))
    }

    pub fn rejecting(subject: Digest) -> Self {
        Self(large(digest(&("rejected", subject))), large(subject))
    }

    /// What stays the same if a message is written anew, with other descriptive fields.
    pub fn tx_id(self) -> u64 {
        self.0
    }

    pub fn transaction(self, by: BrokerId) -> Transaction {
        let (buyer, seller, quantity, price) =
            (AccountId(0), AccountId(u32::MAX), Amount(self.0), Price(self.1));
        Transaction {
            by,
            operation: Operation::Move(Movement::Trade { buyer, seller, asset: NO_ASSET, quantity, price }),
        }
    }

    pub fn read(transaction: &Transaction) -> Option<Self> {
        match transaction.operation {
            Operation::Move(Movement::Trade { asset: NO_ASSET, quantity, price, .. }) => {
                Some(Self(quantity.0, price.0))
            }
            _ => None,
        }
    }
}

fn large(digest: Digest) -> u64 {
    LARGE | u128::from_be_bytes(digest) as u64 >> 2
}
