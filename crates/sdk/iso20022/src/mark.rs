//! What the stream must remember of a message, where an `instruct` or a `cancel` cannot say it.
//!
//! A mark is a trade whose value overflows, so it fails in every state. Its two numbers hold a digest, which therefore
//! reaches every copy of the command, and outlasts a recovery that loses all notes. It stands
//!
//! - for a message that was rejected for a cause that may pass, so that no resend of it is ever accepted, and
//! - just before an `instruct` that equals an earlier one, so that a resend of either message finds its own entry.

use keelhaul_clearing::{AccountId, Amount, AssetId, BrokerId, Movement, Operation, Price, Transaction};
use serde::{Deserialize, Serialize};

use crate::state::Digest;

const NO_ASSET: AssetId = AssetId(u32::MAX);
const LARGE: u64 = 1 << 62;

#[derive(Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Mark(u64, u64);

impl Mark {
    pub fn of(digest: Digest) -> Self {
        let (number, large) = (u128::from_be_bytes(digest), |half| LARGE | half as u64 >> 2);
        Self(large(number >> 64), large(number))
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
