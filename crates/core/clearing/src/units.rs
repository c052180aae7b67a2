//! Ids and quantities, each a type of its own.

use serde::{Deserialize, Serialize};

/// The basis points in a whole.
pub const WHOLE_BPS: u16 = 10_000;
/// The millionths in a whole.
pub const WHOLE_PPM: u32 = 1_000_000;

macro_rules! unit {
    ($($(#[$doc:meta])* $name:ident($inner:ty);)*) => {$(
        $(#[$doc])*
        #[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
        #[derive(derive_more::Display, derive_more::FromStr)]
        pub struct $name(pub $inner);
    )*};
}

unit! {
    /// Names an account.
    AccountId(u32);
    /// Names an asset.
    AssetId(u32);
    /// Names a rule. Rule 0 means none.
    RuleId(u32);
    /// Names a broker.
    BrokerId(u16);
    /// A whole number of an asset's smallest unit, at most [`Amount::MAX`].
    ///
    /// Its `+` and `-` panic on an overflow in every build, so that no slip can leave a balance near 2^64. Add up what
    /// nothing bounds in a wider type.
    Amount(u64);
    /// The submitter's own number for a reservation or an instruction, at most [`Amount::MAX`].
    Ref(u64);
    /// Cash units for 1,000,000 units of an asset.
    Price(u64);
    /// A transaction's place in the sequence, from 1. As a position, the state after that many.
    Seq(u64);
}

impl AccountId {
    /// The venue's fee account.
    pub const FEES: Self = Self(0);

    /// The `count` accounts from this one on, as far as there are ids.
    pub fn range(self, count: u32) -> impl Iterator<Item = Self> {
        (self.0..=u32::MAX).take(count as usize).map(Self)
    }
}

impl RuleId {
    /// What an asset without a rule has.
    pub const NONE: Self = Self(0);
}

impl BrokerId {
    /// The venue itself.
    pub const VENUE: Self = Self(0);

    /// Whether it carries an account. The venue counts as carrying all.
    #[inline]
    pub fn carries(self, account: crate::Account) -> bool {
        self == account.broker || self == Self::VENUE
    }

    /// Whether it is the agent of the assets that an account has issued. The venue always is.
    #[inline]
    pub fn is_agent_of(self, issuer: crate::Account) -> bool {
        self == Self::VENUE || (self == issuer.broker && !issuer.frozen)
    }
}

impl Amount {
    /// The largest amount, price and supply.
    pub const MAX: Self = Self(i64::MAX as u64);
}

impl std::ops::Add for Amount {
    type Output = Self;

    #[inline]
    fn add(self, other: Self) -> Self {
        Self(self.0.strict_add(other.0))
    }
}

impl std::ops::Sub for Amount {
    type Output = Self;

    #[inline]
    fn sub(self, other: Self) -> Self {
        Self(self.0.strict_sub(other.0))
    }
}

impl std::ops::AddAssign for Amount {
    #[inline]
    fn add_assign(&mut self, other: Self) {
        *self = *self + other;
    }
}

impl std::ops::SubAssign for Amount {
    #[inline]
    fn sub_assign(&mut self, other: Self) {
        *self = *self - other;
    }
}

/// Days since 1970-01-01.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Date(pub u32);

/// An asset's name: 1 to 32 printable ASCII characters.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Symbol(pub std::sync::Arc<str>);
