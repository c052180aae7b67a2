//! What the rest of the system must know of an operation without executing it. Each row of the
//! [table](crate::operations) ends with its profile.

use crate::{AccountId, AssetId, FeatureLevel, Listing, Movement, Operation, Transaction};

#[derive(Clone, Copy)]
pub(crate) struct Profile {
    level: FeatureLevel,
    /// The tagged field that needs that level, unless the operation itself does.
    pub newest_field: Option<&'static str>,
    is_venue_only: bool,
    is_public: bool,
    pub moves_balances: bool,
    calls: Calls,
    scope: Scope,
    /// The asset, if it is about one and about no account's holding.
    pub subject: Option<AssetId>,
    /// The accounts that its own fields name, as ranges.
    named: [Option<(AccountId, u32)>; 2],
    steps: u32,
}

/// Whose rules an operation calls.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Calls {
    Nobody,
    AssetsOfMovements,
    Asset(AssetId),
    AssetsOfRows,
}

/// Whose business an operation is, which decides how much of it a broker that did not submit it may see.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Scope {
    /// It is one deal, or about one account, the market or the venue. Whoever sees it sees all its terms.
    Whole,
    /// Each member or item has its own parties.
    Members,
    /// It does the same to each account of a range.
    Range,
    /// Its range is only where to look. It concerns the accounts that it turns out to touch.
    Search,
}

pub(crate) const LEVEL_1: Profile = Profile {
    level: FeatureLevel::FIRST,
    newest_field: None,
    is_venue_only: false,
    is_public: false,
    moves_balances: false,
    calls: Calls::Nobody,
    scope: Scope::Whole,
    subject: None,
    named: [None; 2],
    steps: 1,
};
pub(crate) const LEVEL_2: Profile = Profile { level: FeatureLevel::SECOND, ..LEVEL_1 };
pub(crate) const LEVEL_4: Profile = Profile { level: FeatureLevel::FOURTH, ..LEVEL_1 };
pub(crate) const MOVEMENT: Profile = Profile { calls: Calls::AssetsOfMovements, ..LEVEL_1.moving() };

impl Profile {
    pub const fn with_field(self, name: &'static str, is_stated: bool, level: FeatureLevel) -> Self {
        if is_stated && level.0 > self.level.0 {
            Self { level, newest_field: Some(name), ..self }
        } else {
            self
        }
    }

    pub const fn venue_only(self) -> Self {
        self.venue_only_if(true)
    }

    pub const fn venue_only_if(self, is_venue_only: bool) -> Self {
        Self { is_venue_only, ..self }
    }

    pub const fn public(self) -> Self {
        Self { is_public: true, ..self }
    }

    pub const fn moving(self) -> Self {
        Self { moves_balances: true, ..self }
    }

    pub const fn calling_rule_of(self, asset: &AssetId) -> Self {
        Self { calls: Calls::Asset(*asset), ..self }
    }

    pub const fn calling_rules_of_rows(self) -> Self {
        Self { calls: Calls::AssetsOfRows, ..self }
    }

    pub const fn about(self, asset: &AssetId) -> Self {
        Self { subject: Some(*asset), ..self }
    }

    pub const fn naming(mut self, account: &AccountId) -> Self {
        self.named[self.named[0].is_some() as usize] = Some((*account, 1));
        self
    }

    pub fn naming_issuer(self, listing: &Listing) -> Self {
        listing.security.map_or(self, |security| self.naming(&security.issuer))
    }

    pub const fn naming_range(self, first: &AccountId, count: &u32) -> Self {
        Self { scope: Scope::Range, named: [Some((*first, *count)), None], ..self }
    }

    pub const fn searching(self, count: &u32) -> Self {
        Self { scope: Scope::Search, steps: *count, ..self }
    }

    pub const fn of_members(self, count: usize) -> Self {
        Self { scope: Scope::Members, steps: count as u32, ..self }
    }
}

impl Operation {
    /// The feature level that brought it, or the newest of the fields that it states.
    #[inline]
    pub fn level(&self) -> FeatureLevel {
        self.profile().level
    }

    /// Whether it is one of the venue's operations, which end `not_permitted` for any other broker.
    #[inline]
    pub fn is_venue_only(&self) -> bool {
        self.profile().is_venue_only
    }

    /// Whether it changes the market, so that every broker sees it if it ends `ok`.
    #[inline]
    pub fn is_public(&self) -> bool {
        self.profile().is_public
    }

    /// Whose business it is.
    #[inline]
    pub fn scope(&self) -> Scope {
        self.profile().scope
    }

    /// Whether it calls the rules of the assets that it moves.
    #[inline]
    pub fn may_call_rules(&self) -> bool {
        self.profile().calls != Calls::Nobody
    }

    /// Whether each of its [steps](Self::steps) may call the rule of an asset that only the state can name.
    #[inline]
    pub fn calls_unnamed_rules(&self) -> bool {
        self.profile().calls == Calls::AssetsOfRows
    }

    /// How many members, items or accounts it goes through, each at up to about the cost of a movement.
    #[inline]
    pub fn steps(&self) -> u32 {
        self.profile().steps
    }

    /// Its `first` and `count`, if its scope is a [`Scope::Range`] or a [`Scope::Search`].
    pub fn range_mut(&mut self) -> Option<(&mut AccountId, &mut u32)> {
        match self {
            Self::OpenAccounts { first, count, .. }
            | Self::Issue { first, count, .. }
            | Self::PayHolders { first, count, .. }
            | Self::FillOrders { first, count, .. } => Some((first, count)),
            _ => None,
        }
    }
}

impl Transaction {
    /// The accounts that it names, as ranges: the first, and how many.
    pub fn named_accounts(&self) -> impl Iterator<Item = (AccountId, u32)> {
        let moved = self.movements().iter().flat_map(Movement::accounts);
        let settled = self.items().iter().flat_map(|item| [item.id.seller, item.id.buyer]);
        moved
            .chain(settled)
            .map(|account| (account, 1))
            .chain(self.operation.profile().named.into_iter().flatten())
    }

    /// The assets whose rules it would call, as far as it names them.
    #[inline]
    pub fn called_assets(&self) -> impl Iterator<Item = AssetId> {
        let own = if let Calls::Asset(asset) = self.operation.profile().calls { Some(asset) } else { None };
        self.movements().iter().map(Movement::asset).chain(own)
    }

    /// The feature level after it, if this is the one before. That does not depend on any other state.
    #[inline]
    pub fn level_after(&self, before: FeatureLevel) -> FeatureLevel {
        match self.operation {
            Operation::SetFeatureLevel { level } if self.by == crate::BrokerId::VENUE => level.max(before),
            _ => before,
        }
    }
}
