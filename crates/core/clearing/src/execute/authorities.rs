//! The bands and limits of the authorities that a trade relies on.

use crate::{AccountId, Amount, Authority, BrokerId, Mandate, Movement, View, WHOLE_BPS, Write};

/// The tightest terms among the authorities that a trade relies on.
#[derive(Clone, Copy)]
pub(super) struct Bounds {
    pub band_bps: u16,
    /// The accounts whose authorities have limits.
    limited: [Option<AccountId>; 2],
}

impl Bounds {
    /// Those of a movement that relies on no authority.
    pub const NONE: Self = Self { band_bps: WHOLE_BPS, limited: [None; _] };

    /// Narrows them to what `by` may do for an account, or gives `None` if it may not trade for it at all.
    #[inline]
    pub fn within(
        self,
        account: AccountId,
        carrier: BrokerId,
        by: BrokerId,
        view: &impl View,
    ) -> Option<Self> {
        if by == carrier || by == BrokerId::VENUE {
            return Some(self);
        }
        let Mandate { band_bps, is_limited } = view.mandate(account, by)?;
        Some(Self {
            band_bps: self.band_bps.min(band_bps),
            limited: if is_limited { [Some(account), self.limited[0]] } else { self.limited },
        })
    }

    #[inline]
    pub fn is_limited(self) -> bool {
        self.limited[0].is_some()
    }

    /// Whether so much cash may still change hands today.
    #[inline]
    pub fn allows(self, due: Amount, by: BrokerId, view: &impl View) -> bool {
        self.limited.into_iter().flatten().all(|account| view.has_headroom(account, by, due))
    }
}

/// Counts a trade that has settled against each limit that it relied on. `replaced` is shown each authority as it was.
#[inline(never)]
pub(super) fn count_against_limits(
    trade: &Movement,
    due: Amount,
    by: BrokerId,
    view: &mut impl View,
    mut replaced: impl FnMut(AccountId, Authority),
) {
    for account in trade.accounts() {
        // A broker may have been given an authority over its own account, but never relies on it.
        if view.account(account).is_some_and(|record| record.broker == by) {
            continue;
        }
        if view.mandate(account, by).is_some_and(|mandate| mandate.is_limited) {
            replaced(account, view.use_limit(account, by, due));
        }
    }
}

pub(super) fn put_authority(view: &mut impl View, account: AccountId, broker: BrokerId, record: Authority) {
    view.write(Write::Authority { account, broker, record: Some(Box::new(record)) });
}
