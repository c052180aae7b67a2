//! Feature levels, by which the operator chooses where in the sequence new behaviour begins.
//!
//! The level is part of the state, and only `set_feature_level` raises it. So every node and every auditor changes
//! its behaviour at the same transaction, and a program that does not know the new level can stop just there.

use std::io;

use derive_more::Display;
use serde::{Deserialize, Serialize};

/// Which behaviour is in force. docs/reference/formats.md says what each level brings.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize, Display)]
pub struct FeatureLevel(pub u16);

impl FeatureLevel {
    /// The level of a new venue.
    pub const FIRST: Self = Self(1);
    /// Brings reservations, instructions, events and orders.
    pub const SECOND: Self = Self(2);
    /// Brings the field `per` of a `declare`.
    pub const THIRD: Self = Self(3);
    /// Brings tracked coupons, claims, tolerance, the order of matching, decimals and the closed day.
    pub const FOURTH: Self = Self(4);
    /// Brings the field `asset` of `release`, `capture` and `settle`, and ends coupons by `declare`.
    pub const FIFTH: Self = Self(5);
    /// The highest level that this release knows. It knows all below too.
    pub const SUPPORTED: Self = Self::FIFTH;

    /// Fails unless this release can work at this level.
    #[inline]
    pub fn ensure_supported(self) -> Result<(), TooOld> {
        if self <= Self::SUPPORTED { Ok(()) } else { Err(TooOld(self)) }
    }
}

impl Default for FeatureLevel {
    fn default() -> Self {
        Self::FIRST
    }
}

/// The venue is at this level, which this release does not know. Whatever it did next could be wrong.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error(
    "the venue has moved to feature level {0}, but Keelhaul {release} knows only up to level {supported}: \
     run a later release",
    release = env!("CARGO_PKG_VERSION"),
    supported = FeatureLevel::SUPPORTED
)]
pub struct TooOld(pub FeatureLevel);

impl From<TooOld> for io::Error {
    fn from(error: TooOld) -> Self {
        Self::new(io::ErrorKind::Unsupported, error)
    }
}
