//! One account in one cache line.
//!
//! Most accounts hold a few assets, so the record and four balances share 64 bytes, and reaching them costs
//! one miss. Further balances *spill* into a small hash table.

use keelhaul_clearing::{Account, Amount, AssetId};

use crate::spill::Spill;

const INLINE_BALANCES: usize = 4;

#[derive(Clone, Debug, Default)]
#[repr(align(64))]
pub(crate) struct Slot {
    /// `None` until the account is opened.
    pub record: Option<Account>,
    /// Whether it has given any authority.
    pub has_authorities: bool,
    /// A bit for each table in which it owns rows, which spares most accounts the search for them.
    pub row_tables: u8,
    /// An asset named here is never in `spill`. Its place is free for another once its amount is 0.
    assets: [AssetId; INLINE_BALANCES],
    amounts: [Amount; INLINE_BALANCES],
    spill: Spill,
    /// How many more balances may be added to the spill or emptied, before it is rebuilt to fit those that are left.
    spill_changes_left: u16,
}

const _: () = assert!(size_of::<Slot>() == 64);

impl Slot {
    #[inline]
    pub fn balance(&self, asset: AssetId) -> Amount {
        match self.inline_place(asset) {
            Some(place) => self.amounts[place],
            None => self.spill.find(asset).map_or(Amount(0), |(_, amount)| amount),
        }
    }

    /// Replaces a balance with what `change` makes of it, unless that is `None`. Returns the new balance.
    #[inline]
    pub fn update(&mut self, asset: AssetId, change: impl FnOnce(u64) -> Option<u64>) -> Option<Amount> {
        let Some(place) = self.inline_place(asset) else { return self.update_spilled(asset, change) };
        self.amounts[place] = Amount(change(self.amounts[place].0)?);
        Some(self.amounts[place])
    }

    /// Replaces the contents of `sorted` with the balances above 0, by asset.
    pub fn list_balances(&self, sorted: &mut Vec<(AssetId, Amount)>) {
        sorted.clear();
        sorted.extend(self.assets.into_iter().zip(self.amounts).filter(|(_, amount)| amount.0 > 0));
        sorted.extend(self.spill.iter());
        sorted.sort_unstable_by_key(|&(asset, _)| asset);
    }

    #[inline]
    pub fn spill(&self) -> &Spill {
        &self.spill
    }

    /// Whether a balance can be had without the spill.
    #[inline]
    pub fn has_inline(&self, asset: AssetId) -> bool {
        self.inline_place(asset).is_some()
    }

    /// Compares all four at once: which place an asset has is too random to branch on.
    #[inline]
    fn inline_place(&self, asset: AssetId) -> Option<usize> {
        let matches = (0..INLINE_BALANCES)
            .fold(0, |bits, place| bits | u32::from(self.assets[place] == asset) << place);
        (matches != 0).then(|| matches.trailing_zeros() as usize)
    }

    fn update_spilled(&mut self, asset: AssetId, change: impl FnOnce(u64) -> Option<u64>) -> Option<Amount> {
        let found = self.spill.find(asset);
        let amount = Amount(change(found.map_or(0, |(_, amount)| amount.0))?);
        match found {
            Some((place, _)) => {
                self.spill.set(place, amount);
                if amount.0 == 0 {
                    self.note_emptied();
                }
            }
            None if amount.0 > 0 => self.add(asset, amount),
            None => {}
        }
        Some(amount)
    }

    fn add(&mut self, asset: AssetId, amount: Amount) {
        if let Some(free) = self.amounts.iter().position(|amount| amount.0 == 0) {
            (self.assets[free], self.amounts[free]) = (asset, amount);
        } else if self.spill_changes_left > 0 {
            self.spill_changes_left -= 1;
            self.spill.insert(asset, amount);
        } else {
            (self.spill, self.spill_changes_left) = Spill::of(self.spill.iter().chain([(asset, amount)]));
        }
    }

    /// Emptied balances count towards a rebuild, so that an account's memory shrinks with its holdings.
    fn note_emptied(&mut self) {
        self.spill_changes_left = self.spill_changes_left.saturating_sub(1);
        if self.spill_changes_left == 0 {
            (self.spill, self.spill_changes_left) = Spill::of(self.spill.iter());
        }
    }
}

/// An open account.
#[derive(Clone, Copy)]
pub struct Holder<'a>(pub(crate) &'a Slot);

impl<'a> Holder<'a> {
    /// Its record.
    pub fn record(self) -> Account {
        self.0.record.expect("it is open")
    }

    /// Whether it has given any authority.
    pub fn has_authorities(self) -> bool {
        self.0.has_authorities
    }

    /// How many balances above 0 it has.
    pub fn width(self) -> usize {
        self.0.amounts.iter().filter(|amount| amount.0 > 0).count() + self.0.spill.iter().count()
    }

    /// Its balances above 0, in order of asset.
    pub fn balances(self) -> impl Iterator<Item = (AssetId, Amount)> + Clone + use<'a> {
        self.balances_from(AssetId(0))
    }

    /// The same, from an asset on.
    pub fn balances_from(self, first: AssetId) -> impl Iterator<Item = (AssetId, Amount)> + Clone + use<'a> {
        let mut balances = Vec::new();
        self.0.list_balances(&mut balances);
        balances.into_iter().skip_while(move |&(asset, _)| asset < first)
    }

    /// The highest asset that it holds, up to and including `last`.
    pub fn last_asset_through(self, last: AssetId) -> Option<AssetId> {
        self.balances().map(|(asset, _)| asset).take_while(|&asset| asset <= last).last()
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn a_slot_holds_what_a_map_would(
            changes in prop::collection::vec((0..60u32, 0..3u64), 0..600),
            id_step in prop::sample::select(vec![1, 1 << 16, u32::MAX / 60]),
        ) {
            let (mut slot, mut map, mut listed) = (Slot::default(), BTreeMap::new(), Vec::new());
            for (number, amount) in changes {
                let asset = AssetId(number * id_step);
                let before = map.insert(asset, Amount(amount)).unwrap_or_default();
                prop_assert_eq!(slot.balance(asset), before);
                prop_assert_eq!(slot.update(asset, |old| (old == before.0).then_some(amount)), Some(Amount(amount)));
            }
            slot.list_balances(&mut listed);
            prop_assert_eq!(listed, Vec::from_iter(map.into_iter().filter(|(_, amount)| amount.0 > 0)));
        }
    }

    /// A broker gets back its share of the state for each balance that it empties, so the memory must come back too.
    #[test]
    fn a_spill_shrinks_as_it_is_emptied() {
        let mut slot = Slot::default();
        (0..3000).for_each(|asset| _ = slot.update(AssetId(asset), |_| Some(1)));
        for asset in (0..3000).rev() {
            slot.update(AssetId(asset), |_| Some(0));
            let spilled = (asset as usize).saturating_sub(INLINE_BALANCES);
            assert!(slot.spill.places() <= 3 * spilled + usize::from(spilled > 0), "{spilled}");
        }
    }
}
