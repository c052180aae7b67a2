//! The accounts that a page is about.

use std::ops::Range;

use keelhaul_clearing::AccountId;

/// The number after the last account's.
pub(super) const END: u64 = 1 << 32;

/// Ranges of accounts, in order and apart.
#[derive(Clone, Default)]
pub(super) struct Selection {
    ranges: Vec<Range<u64>>,
    /// The range or the gap that was last asked about, and whether it is a range. Most accounts follow their neighbours.
    last_hit: (Range<u64>, bool),
}

impl Selection {
    pub fn all() -> Self {
        let mut all = Self::default();
        all.push(0..END);
        all
    }

    /// Adds a range that begins no earlier than any other.
    pub fn push(&mut self, range: Range<u64>) {
        match self.ranges.last_mut() {
            Some(last) if range.start <= last.end => last.end = last.end.max(range.end),
            _ => self.ranges.push(range),
        }
    }

    /// Its first account from one on, or [`END`].
    pub fn first_from(&self, account: u64) -> u64 {
        self.ranges.get(self.place(account)).map_or(END, |range| range.start.max(account))
    }

    #[inline]
    pub fn contains(&mut self, account: AccountId) -> bool {
        let account = u64::from(account.0);
        if !self.last_hit.0.contains(&account) {
            self.last_hit = match self.ranges.get(self.place(account)) {
                Some(range) if range.start <= account => (range.clone(), true),
                later => (account..later.map_or(END, |range| range.start), false),
            };
        }
        self.last_hit.1
    }

    fn place(&self, account: u64) -> usize {
        self.ranges.partition_point(|range| range.end <= account)
    }
}
