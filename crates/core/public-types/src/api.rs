//! What gateways and clients agree on, over HTTP and gRPC alike: the limits and the errors.

use std::{fmt, time::Duration};

use serde::{Deserialize, Serialize};

/// The most transactions in one request.
pub const REQUEST_TRANSACTIONS_MAX: usize = 8_000;
/// The most that a request's transactions may take in their canonical encoding. The largest groups fit.
pub const REQUEST_BYTES_MAX: usize = 6 << 20;
/// The most balances in the answer to one query.
pub const QUERY_BALANCES_MAX: usize = 1_000_000;
/// The same for a broker. A resolver copies this many in a few milliseconds.
pub const BROKER_QUERY_BALANCES_MAX: usize = 100_000;

/// Why a request failed. Every code but [`Code::OutcomeUnknown`] means that the request added nothing to
/// the sequence, and never will.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
#[expect(missing_docs, reason = "docs/api.md says when each arises")]
pub enum Code {
    Malformed,
    TooLarge,
    Unauthenticated,
    Forbidden,
    NotFound,
    Pruned,
    OutOfOrder,
    StreamConflict,
    AlreadyApplied,
    IdConflict,
    Expired,
    Overloaded,
    SettlementBacklog,
    Unavailable,
    Halted,
    OutcomeUnknown,
    StorageFull,
}

const CODES: [(Code, &str, u16); 17] = [
    (Code::Malformed, "malformed", 400),
    (Code::TooLarge, "too_large", 413),
    (Code::Unauthenticated, "unauthenticated", 401),
    (Code::Forbidden, "forbidden", 403),
    (Code::NotFound, "not_found", 404),
    (Code::Pruned, "pruned", 410),
    (Code::OutOfOrder, "out_of_order", 409),
    (Code::StreamConflict, "stream_conflict", 409),
    (Code::AlreadyApplied, "already_applied", 409),
    (Code::IdConflict, "id_conflict", 409),
    (Code::Expired, "expired", 410),
    (Code::Overloaded, "overloaded", 429),
    (Code::SettlementBacklog, "settlement_backlog", 429),
    (Code::Unavailable, "unavailable", 503),
    (Code::Halted, "halted", 503),
    (Code::OutcomeUnknown, "outcome_unknown", 504),
    (Code::StorageFull, "storage_full", 507),
];

impl Code {
    /// Every code.
    pub fn all() -> impl Iterator<Item = Self> {
        CODES.iter().map(|known| known.0)
    }

    /// Its name on the wire.
    pub fn name(self) -> &'static str {
        CODES[self as usize].1
    }

    /// The code of that name.
    pub fn from_name(name: &str) -> Option<Self> {
        CODES.iter().find(|known| known.1 == name).map(|known| known.0)
    }

    /// The HTTP status that goes with it.
    pub fn http_status(self) -> u16 {
        CODES[self as usize].2
    }

    /// Whether the same request may succeed later.
    pub fn is_retryable(self) -> bool {
        matches!(
            self,
            Self::Overloaded
                | Self::SettlementBacklog
                | Self::Unavailable
                | Self::OutcomeUnknown
                | Self::StorageFull
        )
    }

    /// A failure of this kind.
    pub fn because(self, message: impl fmt::Display) -> Failure {
        Failure {
            code: self,
            message: message.to_string(),
            next: None,
            fits: None,
            share: None,
            retry_after: None,
        }
    }
}

/// A resource of which each broker has a share.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Share {
    /// The time that its transactions take to execute.
    Execution,
    /// The bytes of its transactions that wait to be published.
    Ledger,
    /// The balances and authorities that it adds to the state.
    State,
}

impl Share {
    /// Every share.
    pub const ALL: [Self; 3] = [Self::Execution, Self::Ledger, Self::State];

    /// Its name on the wire.
    pub fn name(self) -> &'static str {
        match self {
            Self::Execution => "execution",
            Self::Ledger => "ledger",
            Self::State => "state",
        }
    }

    /// The share of that name.
    pub fn from_name(name: &str) -> Option<Self> {
        Self::ALL.into_iter().find(|share| share.name() == name)
    }
}

/// An error, as a broker sees it.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{}: {message}", code.name())]
pub struct Failure {
    /// Its kind.
    pub code: Code,
    /// What was wrong, and what to do.
    pub message: String,
    /// The number that the stream expects, or after [`Code::Pruned`] the first sequence number kept.
    pub next: Option<u64>,
    /// After [`Code::TooLarge`]: how many of the request's first transactions would be taken.
    pub fits: Option<u32>,
    /// The share that the broker is over, if it alone is refused.
    pub share: Option<Share>,
    /// How long to wait before trying again, if that is known.
    pub retry_after: Option<Duration>,
}

impl Failure {
    /// Adds the number to go on from.
    #[must_use]
    pub fn with_next(self, next: u64) -> Self {
        Self { next: Some(next), ..self }
    }

    /// Adds how much of the request would be taken.
    #[must_use]
    pub fn with_fits(self, fits: u32) -> Self {
        Self { fits: Some(fits), ..self }
    }

    /// Adds which share the broker is over, and when it will no longer be.
    #[must_use]
    pub fn over_share(self, share: Share, retry_after: Option<Duration>) -> Self {
        Self { share: Some(share), retry_after, ..self }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_table_is_in_the_order_of_the_codes() {
        for (code, name, _) in CODES {
            assert_eq!((code.name(), Code::from_name(name)), (name, Some(code)));
        }
    }
}
