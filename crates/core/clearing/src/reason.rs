//! Why a rule did not let a movement through. It is shown to brokers, but is no part of a result on the base ledger.

use keelhaul_rules::{Failure, Trap};
use serde::{Deserialize, Serialize};

use crate::Status;

/// What lies behind `rule_denied` or `rule_failed`. It is shown as the rule's number, or else in words.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, derive_more::Display)]
pub enum Reason {
    /// The rule returned this negative number.
    Returned(i64),
    /// It asked for too high a charge.
    #[display("it charged more than its `charge_max`")]
    OverChargeMax,
    /// It trapped, or passed a limit.
    Failed(Failure),
}

impl Reason {
    /// The status that it explains.
    pub fn status(self) -> Status {
        if let Self::Returned(_) = self { Status::RuleDenied } else { Status::RuleFailed }
    }

    /// The reason that is shown as this text.
    pub fn from_text(text: &str) -> Option<Self> {
        use Trap::*;
        let traps = [Unreachable, Division, EmptyElement, IndirectCallType, SegmentOutOfBounds, OutOfBounds];
        let limits = [Failure::Cost, Failure::Frames, Failure::HostCalls, Failure::Abandoned];
        let worded = limits.into_iter().chain(traps.map(Failure::Trap)).map(Self::Failed);
        let number = text.parse().ok().map(Self::Returned);
        number.or_else(|| worded.chain([Self::OverChargeMax]).find(|reason| reason.to_string() == text))
    }
}

/// The stored tables hold these words, so they must not change.
#[test]
fn a_reason_is_read_back_from_its_text() {
    for text in [
        "-7",
        "it charged more than its `charge_max`",
        "it cost more than its `cost_max`",
        "it had more than 64 functions on the stack",
        "it called imports more than 256 times",
        "it trapped: `unreachable` was reached",
        "it trapped: a division was by 0, or overflowed",
        "it trapped: an empty element was called",
        "it trapped: a function of another type was called through the table",
        "it trapped: a segment does not fit in the memory or the table",
        "it trapped: an access was out of bounds",
    ] {
        assert_eq!(Reason::from_text(text).map(|reason| reason.to_string()).as_deref(), Some(text));
    }
}
