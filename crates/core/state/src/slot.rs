//! One account in one cache line.
//!
//! Most accounts hold a few assets, so the record and four balances share 64 bytes, and reaching them costs
//! one miss. Further balances *spill* into a sorted list, which needs no hashing and wastes little room.

use keelhaul_clearing::{Account, Amount, AssetId};
use thin_vec::ThinVec;

use crate::prefetch::prefetch;

const INLINE_BALANCES: usize = 4;
/// So many spilled balances lie within two cache lines.
const LINE_SPILLED: usize = 64 / size_of::<Spilled>();

/// A spilled balance, without the padding that would make it a third larger.
#[derive(Clone, Copy, Debug)]
#[repr(C, packed(4))]
struct Spilled {
    asset: AssetId,
    amount: Amount,
}

#[derive(Clone, Debug, Default)]
#[repr(align(64))]
pub(crate) struct Slot {
    /// `None` until the account is opened.
    pub record: Option<Account>,
    /// Whether it has given any authority.
    pub has_authorities: bool,
    /// An asset named here is never in `spill`. Its place is free for another once its amount is 0.
    assets: [AssetId; INLINE_BALANCES],
    amounts: [Amount; INLINE_BALANCES],
    /// Sorted by asset, and all above 0.
    spill: ThinVec<Spilled>,
}

const _: () = assert!(size_of::<Slot>() == 64);

impl Slot {
    #[inline]
    pub fn balance(&self, asset: AssetId) -> Amount {
        match self.inline_place(asset) {
            Some(place) => self.amounts[place],
            None => self.spill_place(asset).map_or(Amount(0), |place| self.spill[place].amount),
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
        sorted.extend(self.spill.iter().map(|spilled| (spilled.asset, spilled.amount)));
        for (asset, amount) in self.assets.into_iter().zip(self.amounts).filter(|(_, amount)| amount.0 > 0) {
            sorted.insert(sorted.partition_point(|&(other, _)| other < asset), (asset, amount));
        }
    }

    /// Starts loading the spill, which is a second miss.
    #[inline]
    pub fn prefetch_spill(&self) {
        prefetch(self.spill.as_ptr());
    }

    /// Whether a balance can be had without the spill.
    #[inline]
    pub fn has_inline(&self, asset: AssetId) -> bool {
        self.inline_place(asset).is_some()
    }

    #[inline]
    pub fn search(&self, asset: AssetId) -> Search<'_> {
        prefetch(self.spill.as_ptr().wrapping_add(self.spill.len() / 2));
        Search { asset, range: &self.spill }
    }

    /// Compares all four at once: which place an asset has is too random to branch on.
    #[inline]
    fn inline_place(&self, asset: AssetId) -> Option<usize> {
        let matches = (0..INLINE_BALANCES)
            .fold(0, |bits, place| bits | u32::from(self.assets[place] == asset) << place);
        (matches != 0).then(|| matches.trailing_zeros() as usize)
    }

    #[inline]
    fn spill_place(&self, asset: AssetId) -> Result<usize, usize> {
        self.spill.binary_search_by_key(&asset, |spilled| spilled.asset)
    }

    fn update_spilled(&mut self, asset: AssetId, change: impl FnOnce(u64) -> Option<u64>) -> Option<Amount> {
        let place = self.spill_place(asset);
        let amount = Amount(change(place.map_or(0, |place| self.spill[place].amount.0))?);
        match (place, amount.0) {
            (Ok(place), 0) => self.remove_spilled(place),
            (Ok(place), _) => self.spill[place].amount = amount,
            (Err(_), 0) => {}
            (Err(place), _) => self.add(place, asset, amount),
        }
        Some(amount)
    }

    fn add(&mut self, spill_place: usize, asset: AssetId, amount: Amount) {
        if let Some(free) = self.amounts.iter().position(|amount| amount.0 == 0) {
            (self.assets[free], self.amounts[free]) = (asset, amount);
            return;
        }
        if self.spill.len() == self.spill.capacity() {
            // Spills are what grows over a run, so they grow by a quarter and not by doubling.
            self.spill.reserve_exact(2 + self.spill.len() / 4);
        }
        self.spill.insert(spill_place, Spilled { asset, amount });
    }

    fn remove_spilled(&mut self, place: usize) {
        self.spill.remove(place);
        if self.spill.len() <= self.spill.capacity() / 4 {
            self.spill.shrink_to_fit();
        }
    }
}

/// A binary search of a spill that waits for no miss. It only brings in what the real search will read.
pub(crate) struct Search<'a> {
    asset: AssetId,
    /// Its middle is on its way into the cache.
    range: &'a [Spilled],
}

impl Search<'_> {
    /// Halves the range, and says whether another step is of use.
    #[inline]
    pub fn step(&mut self) -> bool {
        if self.range.len() <= LINE_SPILLED {
            prefetch(self.range.as_ptr());
            prefetch(self.range.as_ptr_range().end);
            return false;
        }
        let half = self.range.len() / 2;
        let start = usize::from({ self.range[half].asset } <= self.asset) * half;
        self.range = &self.range[start..][..self.range.len() - half];
        prefetch(&raw const self.range[self.range.len() / 2]);
        true
    }
}
