//! The table of holdings: by how much a run changed each balance of a bond or a fund, in order of asset and then of account.
//!
//! A row stands for some consecutive accounts, so that an `issue` takes only one. Rows may overlap, and then add up. One
//! whose sum is 0 stays, as it says whose lines to read for a moment within the run. Cash is left out: it has most of the
//! lines, and nearly every account holds some.

use keelhaul_clearing::{AccountId, AssetId, LegKind, RANGE_ACCOUNTS_MAX, SettledLeg};

use super::sorted::Table;
use crate::parquet_file::{Column, Kind};

#[derive(Default)]
pub(crate) struct Holdings;

impl Table<4> for Holdings {
    const NUMBER: usize = 4;
    const COLUMNS: &[Column] = &[
        Column::new("asset", Kind::Rising),
        Column::new("first_account", Kind::Rising),
        Column::new("count", Kind::Rising),
        Column::new("amount", Kind::Rising),
    ];
    const ADDS_UP: bool = true;
}

/// The rows of one range, in the order of the sequence: the asset and the first account in one number, the count and the amount.
#[derive(Default)]
pub(crate) struct UnsortedHoldings(Vec<(u64, u32, i64)>);

impl UnsortedHoldings {
    #[inline]
    pub fn push(&mut self, leg: &SettledLeg, is_security: impl FnOnce(AssetId) -> bool) {
        let key = |account: AccountId| u64::from(leg.asset.0) << 32 | u64::from(account.0);
        let amount = leg.amount.0.cast_signed();
        if let (None, Some(to), Some((first, count, same))) = (leg.from, leg.to, self.0.last_mut())
            && (first.wrapping_add((*count).into()), *same) == (key(to), amount)
            && *count < RANGE_ACCOUNTS_MAX
            && to.0 > 0
        {
            *count += 1;
        } else if !matches!(
            leg.kind,
            LegKind::Cash | LegKind::Fee | LegKind::Charge | LegKind::Payout | LegKind::Claim
        ) && is_security(leg.asset)
        {
            self.0.extend(leg.from.map(|from| (key(from), 1, -amount)));
            self.0.extend(leg.to.map(|to| (key(to), 1, amount)));
        }
    }

    pub fn into_sorted(mut self) -> impl Iterator<Item = [i64; 4]> {
        radsort::sort_by_key(&mut self.0, |&(key, count, _)| (key, count));
        self.0
            .into_iter()
            .map(|(key, count, amount)| [(key >> 32) as i64, (key as u32).into(), count.into(), amount])
    }
}
