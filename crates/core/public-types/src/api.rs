//! What gateways and clients agree on, over HTTP and gRPC alike: the limits and the errors.

use std::{fmt, time::Duration};

use keelhaul_clearing::{Outcome, Seq};
use serde::{Deserialize, Serialize};
use strum::{EnumIter, EnumString, IntoEnumIterator, IntoStaticStr};

use crate::RequestId;

/// The most transactions in one request.
pub const REQUEST_TRANSACTIONS_MAX: usize = 8_000;
/// The most that a request's transactions may take in their canonical encoding. The largest groups fit.
pub const REQUEST_BYTES_MAX: usize = 6 << 20;
/// The most balances in the answer to one query.
pub const QUERY_BALANCES_MAX: usize = 1_000_000;
/// The same for a broker. A resolver copies this many in a few milliseconds.
pub const BROKER_QUERY_BALANCES_MAX: usize = 100_000;
/// The header in which every answer names the venue's generation. In a request it names that of `from` or `min_seq`.
pub const GENERATION_HEADER: &str = "keelhaul-generation";
/// With `true` in this header, a gateway that cannot tell where the log ends gives its own view as the status.
pub const ALLOW_STALE_HEADER: &str = "keelhaul-allow-stale";
/// In this header a call may name the URL at which its client dialed the gateway.
pub const URL_HEADER: &str = "keelhaul-url";
/// The answer to such a call has this header if the call came through a proxy, which may have sent other copies.
pub const PROXIED_HEADER: &str = "keelhaul-proxied";
/// An answer with so many legs takes three quarters of its broker's memory. Only an `issue` can bring a request near that.
pub const REQUEST_LEGS_MAX: usize = 800_000;

/// The most legs that an operation can have.
pub fn legs_max(operation: &keelhaul_clearing::Operation) -> usize {
    const STEP_LEGS: usize = 4;
    match *operation {
        keelhaul_clearing::Operation::Issue { count, .. } => count as usize,
        _ => STEP_LEGS * operation.steps() as usize,
    }
}

/// Why a request failed. Every code but [`Code::OutcomeUnknown`] means that the request added nothing to
/// the sequence, and never will.
#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Hash,
    Serialize,
    Deserialize,
    EnumIter,
    EnumString,
    IntoStaticStr,
)]
#[serde(rename_all = "snake_case")]
#[strum(serialize_all = "snake_case")]
#[expect(missing_docs, reason = "docs/reference/api.md says when each arises")]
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
    Recovered,
}

impl Code {
    /// Every code.
    pub fn all() -> impl Iterator<Item = Self> {
        Self::iter()
    }

    /// Its name on the wire, from which it can be parsed.
    pub fn name(self) -> &'static str {
        self.into()
    }

    /// The HTTP status that goes with it.
    pub fn http_status(self) -> u16 {
        match self {
            Self::Malformed => 400,
            Self::Unauthenticated => 401,
            Self::Forbidden => 403,
            Self::NotFound => 404,
            Self::OutOfOrder
            | Self::StreamConflict
            | Self::AlreadyApplied
            | Self::IdConflict
            | Self::Recovered => 409,
            Self::Pruned | Self::Expired => 410,
            Self::TooLarge => 413,
            Self::Overloaded | Self::SettlementBacklog => 429,
            Self::Unavailable | Self::Halted => 503,
            Self::OutcomeUnknown => 504,
            Self::StorageFull => 507,
        }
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

    /// Whether a request's contents alone can cause it. No other code is `final`.
    pub fn may_be_final(self) -> bool {
        matches!(self, Self::Malformed | Self::TooLarge | Self::Forbidden)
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
            is_final: false,
            progress: None,
            recovered: None,
        }
    }
}

/// A resource of which each broker has a share.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, EnumString, IntoStaticStr)]
#[strum(serialize_all = "snake_case")]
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

    /// Its name on the wire, from which it can be parsed.
    pub fn name(self) -> &'static str {
        self.into()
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
    /// After [`Code::TooLarge`]: how many of the request's first transactions would be taken. After
    /// [`Code::IdConflict`]: how many were applied under the id, if they are a piece of the same request.
    pub fits: Option<u32>,
    /// The share that the broker is over, if it alone is refused.
    pub share: Option<Share>,
    /// How long to wait before trying again, if that is known.
    pub retry_after: Option<Duration>,
    /// Whether the request's contents alone are at fault.
    pub is_final: bool,
    /// What a client adds to [`Code::OutcomeUnknown`] for a request with an id.
    pub progress: Option<Box<Progress>>,
    /// What goes with [`Code::Recovered`].
    pub recovered: Option<Box<Recovered>>,
}

/// What a broker must know of a recovery, to reconcile its books.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Recovered {
    /// The name of the venue's present generation.
    pub generation: String,
    /// The last transaction that is as the caller saw it. Later ones are lost, and their numbers are given out again.
    pub kept_through: u64,
}

/// How far a request with an id has come.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Progress {
    /// The id with which to send all of it again.
    pub id: RequestId,
    /// The results of its first transactions, if it went in pieces.
    pub confirmed: Vec<(Seq, Outcome)>,
    /// Why the others were refused, if it is certain that they were. Then nothing is in doubt, and they need a new id.
    pub refusal: Option<Code>,
}

impl Failure {
    /// The refusal of a request with a `set_date` that is not its first transaction.
    pub fn misplaced_date() -> Self {
        Code::Malformed.because(
            "from feature level 4 on, a `set_date` must be the first transaction of its request: split the request there",
        )
    }

    /// Whether it speaks for every copy of the request, and not only for the one that it answers.
    pub fn holds_for_every_copy(&self) -> bool {
        match self.code {
            Code::Expired | Code::StreamConflict => true,
            Code::IdConflict => self.fits.is_none(),
            _ => self.is_final,
        }
    }

    /// The unknown outcome that this failure of one copy, or one piece, leaves a request with.
    #[must_use]
    pub fn in_doubt(&self, fate: impl fmt::Display) -> Self {
        Self {
            recovered: self.recovered.clone(),
            ..Code::OutcomeUnknown.because(format_args!("{fate} ({self})"))
        }
    }

    /// Adds that the request's contents alone are at fault, unless it is a failure that passes by itself.
    #[must_use]
    pub fn for_good(self) -> Self {
        Self { is_final: self.code.may_be_final(), ..self }
    }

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
