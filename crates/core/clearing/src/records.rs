//! What the state holds, and the writes that change it.

use keelhaul_rules::Module;
use serde::{Deserialize, Serialize};
use strum::{EnumString, IntoStaticStr};

use crate::{
    AccountId, Amount, Asset, AssetId, BrokerId, Date, Price, RuleId, Status, Symbol, WHOLE_BPS,
    transaction::ensure,
};

/// An account, without its balances.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Account {
    /// The broker that carries it.
    pub broker: BrokerId,
    /// A label that only rules interpret.
    pub class: u8,
    /// Whether brokers' operations may name it.
    pub frozen: bool,
}

/// What `list_asset` says about an asset.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Listing {
    /// Its name, such as an ISIN.
    pub symbol: Symbol,
    /// `None` for cash.
    pub security: Option<Security>,
}

impl Listing {
    /// Whether it is that of a bond.
    pub fn is_bond(&self) -> bool {
        self.security.is_some_and(|security| security.coupon.is_some())
    }

    /// Its `kind` in JSON.
    pub fn kind(&self) -> &'static str {
        self.security.map_or("cash", |security| if security.coupon.is_some() { "bond" } else { "fund" })
    }
}

/// The terms of a fund or a bond.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Security {
    /// What it is paid for in.
    pub cash: AssetId,
    /// Who receives charges and stands behind subscriptions and redemptions.
    pub issuer: AccountId,
    /// The mark.
    pub price: Price,
    /// How far from the mark a trade may be.
    pub band_bps: u16,
    /// The venue's fee on a trade's value.
    pub fee_bps: u16,
    /// `None` for a fund.
    pub coupon: Option<Coupon>,
}

impl Security {
    /// Checks that a bond matures after this date.
    pub(crate) fn ensure_unmatured(&self, date: Date) -> Result<(), Status> {
        ensure(self.coupon.is_none_or(|coupon| date < coupon.maturity), Status::Matured)
    }
}

/// What makes a security a bond.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Coupon {
    /// The yearly rate.
    pub rate_bps: u16,
    /// Coupons a year: 1, 2, 4 or 12.
    pub frequency: u8,
    /// The date of the last one.
    pub maturity: Date,
    /// Whether every coupon falls on the last day of its month.
    pub end_of_month: bool,
    /// The date from which interest first runs, if the first coupon period is a short one.
    pub dated: Option<Date>,
    /// How the days of accrued interest are counted.
    pub day_count: DayCount,
}

impl Coupon {
    /// A coupon whose optional terms all have their defaults.
    pub fn new(rate_bps: u16, frequency: u8, maturity: Date) -> Self {
        Self { rate_bps, frequency, maturity, end_of_month: false, dated: None, day_count: DayCount::ActAct }
    }
}

/// The terms of a bond that level 2 adds.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Accrual {
    /// Hundredths of a basis point, on top of the yearly rate.
    pub coupon_hundredths: u8,
    /// The first coupon that is paid. It is a long one if a coupon date lies between it and the dated date.
    pub first_coupon: Option<Date>,
}

/// A day-count convention.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, EnumString, IntoStaticStr)]
#[strum(serialize_all = "snake_case")]
pub enum DayCount {
    /// ACT/ACT (ICMA): actual days, over the actual days of the coupon period.
    ActAct,
    /// 30/360 (bond basis): every month has 30 days, and the year 360.
    #[strum(serialize = "30_360")]
    Thirty360,
}

/// The terms on which a broker may trade for an account that it does not carry.
///
/// What has been used of the limit starts again from 0 on each business date. The record notes the date on which
/// it was last used, so that `set_date` need not visit millions of authorities to reset them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Authority {
    /// How far from the mark a trade may be.
    pub band_bps: u16,
    /// The most cash that may change hands on one business date.
    pub limit: Option<Amount>,
    /// The last business date on which a trade counted against the limit, and the total of that date.
    pub last_used: (Date, Amount),
}

/// The terms of an [`Authority`], but for the size of its limit and what is used of that.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Mandate {
    /// How far from the mark a trade may be.
    pub band_bps: u16,
    /// Whether it has a limit.
    pub is_limited: bool,
}

impl Authority {
    /// One that puts no bound on trades.
    pub const UNLIMITED: Self = Self::new(WHOLE_BPS, None);

    /// One that has not been used.
    pub const fn new(band_bps: u16, limit: Option<Amount>) -> Self {
        Self { band_bps, limit, last_used: (Date(0), Amount(0)) }
    }

    /// What no trade changes of it.
    #[inline]
    pub fn mandate(&self) -> Mandate {
        Mandate { band_bps: self.band_bps, is_limited: self.limit.is_some() }
    }

    /// How much of the limit is used, when the business date is `date`.
    pub fn used(&self, date: Date) -> Amount {
        let (used_on, used) = self.last_used;
        if used_on == date { used } else { Amount(0) }
    }
}

/// One change to the state. Applied once each and in order, writes rebuild the state without executing.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[expect(missing_docs, reason = "the fields are the state's own")]
pub enum Write {
    /// Sets one balance.
    Balance { account: AccountId, asset: AssetId, amount: Amount },
    /// Adds to the balance of every account in a range.
    Credit { first: AccountId, count: u32, asset: AssetId, amount: Amount },
    /// Opens the accounts in a range, or replaces their records and keeps their balances.
    Accounts { first: AccountId, count: u32, record: Account },
    /// Gives or replaces an authority, or with no record takes it back.
    Authority { account: AccountId, broker: BrokerId, record: Option<Box<Authority>> },
    /// Lists an asset or replaces its record.
    Asset { asset: AssetId, record: Box<Asset> },
    /// Stores a rule.
    Rule { rule: RuleId, module: Box<Module> },
    /// Sets the business date.
    Date(Date),
    /// Sets how many days one `set_date` may move the date by, or 0 for any number.
    DateLimit(u16),
    /// Raises the feature level.
    FeatureLevel(crate::FeatureLevel),
    /// Makes, replaces or removes a row of any table.
    Row(Box<crate::Row>),
    /// Closes the business date, which is this one. It stays closed until the date moves.
    DayClosed(Date),
}

const _: () = assert!(size_of::<Write>() == 24);
