//! The vocabulary of one call to a rule.
//!
//! A rule is a pure function of its [`Arguments`] and of the answers to its [`Question`]s.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

/// A rule's WebAssembly, exactly as its issuer wrote it.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Module(pub Bytes);

/// What `check` is called with.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Arguments {
    /// 1 for a transfer or sweep, 2 for a trade, 3 for a subscription, 4 for a redemption.
    pub op: i64,
    /// The account that gives the asset.
    pub from: i64,
    /// The account that receives it.
    pub to: i64,
    /// The asset that carries the rule.
    pub asset: i64,
    /// How much of it moves.
    pub quantity: i64,
    /// The trade's price, or else the mark.
    pub price: i64,
    /// The asset's `param`.
    pub param: i64,
}

/// A call from a rule to one of its imports, with the operands as the rule gave them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[expect(missing_docs, reason = "docs/transactions.md defines each import")]
pub enum Question {
    Balance { account: i64, asset: i64 },
    Holds { account: i64, asset: i64, amount: i64 },
    Class { account: i64 },
    Price { asset: i64 },
    CouponBps { asset: i64 },
    Frequency { asset: i64 },
    CouponsLeft { asset: i64 },
    Date,
}

/// Whoever answers a running rule's questions.
pub trait Host {
    /// The answer, or `None` to abandon the call, whose verdict then means nothing.
    fn answer(&mut self, question: Question) -> Option<i64>;
}

/// How a call ended.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Verdict {
    /// The operation may go ahead at this charge.
    Charge(u64),
    /// The rule returned a negative number.
    Denied,
    /// The rule trapped or passed a limit.
    Failed,
}
