//! The bands and limits of the authorities that a trade relies on.

use crate::{AccountId, Amount, Authority, BrokerId, Movement, View, WHOLE_BPS, Write};

/// The tightest terms among the authorities that a trade relies on.
#[derive(Clone, Copy)]
pub(super) struct Bounds {
    pub band_bps: u16,
    /// The most cash that may still change hands today, if any authority has a limit.
    pub headroom: Option<Amount>,
}

impl Bounds {
    /// Those of a movement that relies on no authority.
    pub const NONE: Self = Self { band_bps: WHOLE_BPS, headroom: None };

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
        let authority = view.authority(account, by)?;
        let headroom = authority.limit.map(|limit| Amount(limit.0 - authority.used(view.date()).0));
        Some(Self {
            band_bps: self.band_bps.min(authority.band_bps),
            headroom: self.headroom.into_iter().chain(headroom).min(),
        })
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
    let date = view.date();
    for account in trade.accounts() {
        // A broker may have been given an authority over its own account, but never relies on it.
        if view.account(account).is_some_and(|record| record.broker == by) {
            continue;
        }
        let Some(before @ Authority { limit: Some(limit), .. }) = view.authority(account, by) else {
            continue;
        };
        let used = Amount(before.used(date).0 + due.0);
        assert!(used <= limit, "a trade settles only within its authorities' limits");
        put_authority(view, account, by, Authority { last_used: (date, used), ..before });
        replaced(account, before);
    }
}

pub(super) fn put_authority(view: &mut impl View, account: AccountId, broker: BrokerId, record: Authority) {
    view.write(Write::Authority { account, broker, record: Some(Box::new(record)) });
}
