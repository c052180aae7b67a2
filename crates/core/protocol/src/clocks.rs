//! What the sequencers say of their clocks: to each other, in the log, and to an operator.

use std::{fmt, time::Duration};

use serde::{Deserialize, Serialize};

use crate::Timestamp;

/// What the store's clock shows. It is a span, since the store stamped a write at some moment while that was under way.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct StoreTime {
    /// It shows at least this.
    pub earliest: Timestamp,
    /// It may show this much more.
    pub width: Duration,
}

impl StoreTime {
    /// The moment of the span that is nearest to `expected`.
    pub fn nearest_to(self, expected: Timestamp) -> Timestamp {
        let latest = self.earliest.0.saturating_add(self.width.as_millis() as u64);
        Timestamp(expected.0.clamp(self.earliest.0, latest))
    }

    /// What the clock shows once this much has `passed`.
    #[must_use]
    pub fn after(self, passed: Duration) -> Self {
        Self { earliest: Timestamp(self.earliest.0.saturating_add(passed.as_millis() as u64)), ..self }
    }
}

impl From<Timestamp> for StoreTime {
    fn from(earliest: Timestamp) -> Self {
        Self { earliest, width: Duration::ZERO }
    }
}

/// How many milliseconds the clocks of most sequencers are ahead of the venue's time. It is negative if they are behind.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Skew(pub i64);

impl Skew {
    /// Clocks that are further off than this are more likely to be wrong than to have been corrected.
    pub const PLAUSIBLE_MAX: Duration = Duration::from_secs(15 * 60);

    /// That of clocks which show `shown` at `time`.
    pub fn between(time: Timestamp, shown: Timestamp) -> Self {
        Self(shown.0.wrapping_sub(time.0).cast_signed())
    }

    /// What the clocks show at `time`.
    pub fn added_to(self, time: Timestamp) -> Timestamp {
        Timestamp(time.0.saturating_add_signed(self.0))
    }

    /// How far they are off, either way.
    pub fn size(self) -> Duration {
        Duration::from_millis(self.0.unsigned_abs())
    }

    /// Whether they are ahead.
    pub fn is_ahead(self) -> bool {
        self.0 > 0
    }

    /// Whether they may well be right.
    pub fn is_plausible(self) -> bool {
        self.size() <= Self::PLAUSIBLE_MAX
    }
}

/// As in "3 hours ahead of". It is coarse, so that a reason which holds it seldom changes.
impl fmt::Display for Skew {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let seconds = self.size().as_secs();
        let units = [(86_400, "days"), (3_600, "hours"), (60, "minutes")];
        let (unit, name) = units.into_iter().find(|(unit, _)| seconds >= 2 * unit).unwrap_or((1, "seconds"));
        let side = if self.is_ahead() { "ahead of" } else { "behind" };
        write!(formatter, "{} {name} {side}", (seconds + unit / 2) / unit)
    }
}

/// What a sequencer is told of the time, by another.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct ClockReading {
    /// Its machine's time of day.
    pub shown: Timestamp,
    /// The last time that it knows the venue to have reached.
    pub reckoning: Option<Timestamp>,
    /// Whether that is the time now.
    pub is_kept: bool,
}

impl ClockReading {
    /// Its reckoning, if that is the time now.
    pub fn kept(&self) -> Option<Timestamp> {
        self.reckoning.filter(|_| self.is_kept)
    }
}

const CONFIRM: &str = "correct them, or if they are right, run `keelhaul resume --confirm`";

/// Why the venue's time is not what most sequencers' clocks show. It is shown as the rest of a sentence about one of them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, derive_more::Display)]
pub enum ClockDoubt {
    /// It has just started, and a peer may know the time.
    #[display("has yet to learn the time from its peers")]
    Unheard,
    /// All have started anew, and no majority of their clocks agrees.
    #[display("waits for most sequencers' clocks to agree: correct them")]
    Split,
    /// All have started anew, after what may have been a stop or a jump of the clocks.
    #[display(
        "waits, as most clocks are {_0} the venue's last time, and the store's clock does not bear that out: {CONFIRM}"
    )]
    Unconfirmed(Skew),
    /// All have started anew, and only an operator can say that the clocks are right.
    #[display("waits, as most clocks are {_0} the venue's last time: {CONFIRM}")]
    Implausible(Skew),
    /// The venue goes on by its own time.
    #[display("finds most clocks {_0} the venue's time: {CONFIRM}")]
    Skewed(Skew),
}

impl ClockDoubt {
    /// Whether nothing can be sequenced while it lasts, which is for longer than an election.
    pub fn is_outage(self) -> bool {
        matches!(self, Self::Split | Self::Unconfirmed(_) | Self::Implausible(_))
    }
}
