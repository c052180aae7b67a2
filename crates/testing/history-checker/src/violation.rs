//! The checks, and what it looks like when one fails.

use serde::Serialize;

/// One thing that must be true of every run.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
pub enum Check {
    /// An acknowledged transaction is in the log, at its number and with its result.
    Durable,
    /// A request's transactions are sequenced together and in order, or not at all.
    AllOrNone,
    /// Each transaction of the log was sent once, and a resend gives the original numbers.
    ExactlyOnce,
    /// A stream's numbers are applied from 1, in order and without gaps.
    StreamOrder,
    /// What was sent after a number had been seen gets a later one.
    RealTime,
    /// The log's results are those of one-at-a-time execution.
    Serial,
    /// The final chain passes the audit, and holds the log's transactions.
    Chain,
    /// The stages are in order, and claim no more than came to be.
    Stages,
    /// A read shows the state after exactly its `seq`.
    Consistent,
    /// A read covers its `min_seq`, or else all that was seen before it began.
    Fresh,
    /// A refused request adds nothing, and an error is true.
    Refusal,
    /// A healthy gateway answers within 5 s.
    Deadline,
    /// Once the faults end, requests succeed and everything becomes final.
    Recovery,
}

impl Check {
    /// Which of the five promises it guards.
    pub fn promise(self) -> u8 {
        match self {
            Self::Durable | Self::AllOrNone | Self::ExactlyOnce | Self::StreamOrder | Self::RealTime => 1,
            Self::Serial => 2,
            Self::Chain | Self::Stages => 3,
            Self::Consistent | Self::Fresh => 4,
            Self::Refusal | Self::Deadline | Self::Recovery => 5,
        }
    }

    /// A failure of this check.
    pub fn fails(self, evidence: impl ToString) -> Violation {
        Violation { check: self, evidence: evidence.to_string() }
    }
}

/// A broken promise.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, thiserror::Error)]
#[error("promise {} is broken ({check:?}): {evidence}", check.promise())]
pub struct Violation {
    /// The check that failed.
    pub check: Check,
    /// What it saw.
    pub evidence: String,
}

/// Returns a violation of the named check, with formatted evidence, unless the condition holds.
macro_rules! require {
    ($holds:expr, $check:ident, $($evidence:tt)+) => {
        if !$holds {
            return Err($crate::Check::$check.fails(format!($($evidence)+)));
        }
    };
}
pub(crate) use require;
