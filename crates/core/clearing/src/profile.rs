//! What the rest of the system must know of an operation without executing it, in one table.

use crate::{AccountId, FeatureLevel, Listing, Movement, Operation, Transaction};

/// One operation's line of the table.
#[derive(Clone, Copy)]
struct Profile {
    level: FeatureLevel,
    is_venue_only: bool,
    is_public: bool,
    may_call_rules: bool,
    /// The accounts that its own fields name, as ranges.
    named: [Option<(AccountId, u32)>; 2],
    steps: u32,
}

const LEVEL_1: Profile = Profile {
    level: FeatureLevel::FIRST,
    is_venue_only: false,
    is_public: false,
    may_call_rules: false,
    named: [None; 2],
    steps: 1,
};
const LEVEL_2: Profile = Profile { level: FeatureLevel::SECOND, ..LEVEL_1 };
const LEVEL_3: Profile = Profile { level: FeatureLevel::THIRD, ..LEVEL_1 };

impl Profile {
    const fn venue_only(self) -> Self {
        Self { is_venue_only: true, ..self }
    }

    const fn public(self) -> Self {
        Self { is_public: true, ..self }
    }

    const fn calling_rules(self) -> Self {
        Self { may_call_rules: true, ..self }
    }

    const fn naming(self, account: AccountId) -> Self {
        self.naming_range(account, 1)
    }

    fn naming_issuer(self, listing: &Listing) -> Self {
        listing.security.map_or(self, |security| self.naming(security.issuer))
    }

    const fn naming_range(mut self, first: AccountId, count: u32) -> Self {
        self.named[self.named[0].is_some() as usize] = Some((first, count));
        self
    }

    const fn steps(self, steps: u32) -> Self {
        Self { steps, ..self }
    }
}

impl Operation {
    /// Inlining leaves each caller only the column that it reads.
    #[inline(always)]
    fn profile(&self) -> Profile {
        match *self {
            Self::Move(_) => LEVEL_1.calling_rules(),
            Self::Atomic(ref members) => LEVEL_1.calling_rules().steps(members.len() as u32),
            Self::SetAuthority { account, .. } => LEVEL_1.naming(account),
            Self::OpenAccounts { first, count, .. } | Self::Issue { first, count, .. } => {
                LEVEL_1.venue_only().naming_range(first, count)
            }
            Self::Retire { account, .. } | Self::SetFrozen { account, .. } => {
                LEVEL_1.venue_only().naming(account)
            }
            Self::ListAsset { ref listing, .. } => LEVEL_1.venue_only().public().naming_issuer(listing),
            Self::SetDate { .. } | Self::SetRule { .. } => LEVEL_1.venue_only().public(),
            Self::SetPrice { .. }
            | Self::InstallRule { .. }
            | Self::SetDateLimit { .. }
            | Self::SetFeatureLevel { .. } => LEVEL_1.venue_only(),

            Self::ListBond { ref listing, .. } => LEVEL_2.venue_only().public().naming_issuer(listing),
            Self::SetAsset { .. } => LEVEL_2.venue_only().public(),
            Self::SetAccount { account, .. } => LEVEL_2.venue_only().naming(account),
            Self::SetOpenLimit { .. } => LEVEL_2.venue_only(),
            Self::Reserve { account, ref pledge, .. } => LEVEL_2.naming(account).naming(pledge.to),
            Self::Capture { account, .. } | Self::Order { account, .. } => {
                LEVEL_2.calling_rules().naming(account)
            }
            Self::Release { account, .. } | Self::WithdrawOrder { account, .. } => LEVEL_2.naming(account),
            Self::Instruct { id, .. } | Self::SetHold { id, .. } | Self::Cancel { id } => {
                LEVEL_2.naming(id.seller).naming(id.buyer)
            }
            Self::Settle { ref items } => LEVEL_2.calling_rules().steps(items.len() as u32),
            Self::Announce { .. } | Self::Declare { .. } | Self::CutOff { .. } | Self::Strike { .. } => {
                LEVEL_2.public()
            }
            Self::DeclarePer { .. } => LEVEL_3.venue_only().public(),
            // Such a range is only where to look. It concerns the accounts that it turns out to touch.
            Self::PayHolders { count, .. } | Self::FillOrders { count, .. } => LEVEL_2.steps(count),
        }
    }

    /// The feature level that brought it.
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

    /// Whether it calls the rules of the assets that it moves.
    #[inline]
    pub fn may_call_rules(&self) -> bool {
        self.profile().may_call_rules
    }

    /// How many members, items or accounts it goes through, each at up to about the cost of a movement.
    #[inline]
    pub fn steps(&self) -> u32 {
        self.profile().steps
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

    /// The feature level after it, if this is the one before. That does not depend on any other state.
    #[inline]
    pub fn level_after(&self, before: FeatureLevel) -> FeatureLevel {
        match self.operation {
            Operation::SetFeatureLevel { level } if self.by == crate::BrokerId::VENUE => level.max(before),
            _ => before,
        }
    }
}
