//! The vocabulary of one call to a rule.
//!
//! A rule is a pure function of its [`Arguments`] and of the answers to its [`HostCall`]s.

use serde::{Deserialize, Serialize};

use crate::limits::{FRAMES_MAX, HOST_CALLS_MAX};

/// What `check` is called with, and how much the call may cost.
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
    /// The asset's `cost_max`. The rule cannot see it, but the verdict depends on it.
    pub cost_max: u32,
}

impl Arguments {
    /// The seven that `check` takes, in order.
    pub fn in_order(&self) -> [i64; 7] {
        [self.op, self.from, self.to, self.asset, self.quantity, self.price, self.param]
    }
}

/// A call from a rule to one of its imports, with the operands as the rule gave them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[expect(missing_docs, reason = "docs/reference/transactions.md defines each import")]
pub enum HostCall {
    Balance { account: i64, asset: i64 },
    Holds { account: i64, asset: i64, amount: i64 },
    Class { account: i64 },
    Price { asset: i64 },
    CouponBps { asset: i64 },
    Frequency { asset: i64 },
    CouponsLeft { asset: i64 },
    Date,
}

/// Whoever answers a running rule's host calls.
pub trait Host {
    /// The answer, or `None` to abandon the call, whose verdict then means nothing.
    fn answer(&mut self, host_call: HostCall) -> Option<i64>;
}

impl<F: FnMut(HostCall) -> Option<i64>> Host for F {
    fn answer(&mut self, host_call: HostCall) -> Option<i64> {
        self(host_call)
    }
}

/// How a call ended.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Verdict {
    /// The operation may go ahead at this charge.
    Charge(u64),
    /// The rule returned this negative number.
    Denied(i64),
    /// The rule trapped or passed a limit.
    Failed(Failure),
}

/// A verdict, and the work that went into it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Run {
    /// How the call ended.
    pub verdict: Verdict,
    /// The exact cost of a call that returned. A failed call counts as its `cost_max` and an abandoned one
    /// as 0, so that the figure never depends on how the rule was run.
    pub cost: u64,
}

impl Run {
    /// A call that the host gave up on.
    pub const ABANDONED: Self = Self { verdict: Verdict::Failed(Failure::Abandoned), cost: 0 };

    /// A call that trapped or passed a limit.
    pub fn failed(failure: Failure, arguments: &Arguments) -> Self {
        Self { verdict: Verdict::Failed(failure), cost: arguments.cost_max.into() }
    }

    /// What the ending of a call with these arguments comes to.
    pub fn of(ending: Result<Returned, Failure>, arguments: &Arguments) -> Self {
        match ending {
            Ok(Returned { result, cost }) => {
                Self { verdict: u64::try_from(result).map_or(Verdict::Denied(result), Verdict::Charge), cost }
            }
            Err(Failure::Abandoned) => Self::ABANDONED,
            Err(failure) => Self::failed(failure, arguments),
        }
    }
}

/// A call that ran to its end within the limits.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Returned {
    /// What `check` returned.
    pub result: i64,
    /// What the call cost.
    pub cost: u64,
}

/// Why a call did not return. It is the same however the rule was run.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize, thiserror::Error)]
#[expect(missing_docs, reason = "the messages say it")]
pub enum Failure {
    #[error("it cost more than its `cost_max`")]
    Cost,
    #[error("it had more than {FRAMES_MAX} functions on the stack")]
    Frames,
    #[error("it called imports more than {HOST_CALLS_MAX} times")]
    HostCalls,
    #[error("it trapped: {0}")]
    Trap(Trap),
    #[error("a host call of its went unanswered")]
    Abandoned,
}

/// What WebAssembly itself forbids.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize, thiserror::Error)]
#[expect(missing_docs, reason = "the messages say it")]
pub enum Trap {
    #[error("`unreachable` was reached")]
    Unreachable,
    #[error("a division was by 0, or overflowed")]
    Division,
    #[error("an empty element was called")]
    EmptyElement,
    #[error("a function of another type was called through the table")]
    IndirectCallType,
    #[error("a segment does not fit in the memory or the table")]
    SegmentOutOfBounds,
    #[error("an access was out of bounds")]
    OutOfBounds,
}
