//! Telling which plans have read a record that changed during their wave.
//!
//! A *record* is any part of the state but a balance: an asset's terms, an account's, an authority. Records seldom
//! change, so a plan notes only a short hash of each one that it read. If two hashes collide, a transaction is
//! executed again needlessly, and nothing worse happens.

use keelhaul_clearing::{AccountId, Asset, AssetId, BrokerId, Write};

/// The hash of a record's name.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) struct RecordId(u16);

impl RecordId {
    /// The business date, with its limit.
    pub const DATE: Self = Self(0);

    #[inline]
    pub fn asset(asset: AssetId) -> Self {
        Self::hash(1, asset.0.into())
    }

    #[inline]
    pub fn account(account: AccountId) -> Self {
        Self::hash(2, account.0.into())
    }

    #[inline]
    pub fn authority(account: AccountId, broker: BrokerId) -> Self {
        Self::hash(3, u64::from(broker.0) << 32 | u64::from(account.0))
    }

    /// Fibonacci hashing.
    #[inline]
    fn hash(kind: u64, name: u64) -> Self {
        Self(((name << 2 | kind).wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 48) as u16)
    }
}

/// The records that have changed since a wave was planned, as one bit for each [`RecordId`].
pub(crate) struct ChangedRecords {
    bits: Box<[u64; 1 << 10]>,
    is_empty: bool,
}

impl Default for ChangedRecords {
    fn default() -> Self {
        Self { bits: Box::new([0; _]), is_empty: true }
    }
}

impl ChangedRecords {
    /// Notes a write that is about to be made. `planned` gives the terms that later plans have assumed for an asset.
    pub fn note<'a>(&mut self, write: &Write, planned: impl FnOnce(AssetId) -> Option<&'a Asset>) {
        match *write {
            Write::Accounts { first, count, .. } => {
                first.range(count).for_each(|account| self.insert(RecordId::account(account)));
            }
            Write::Authority { account, broker, .. } => self.insert(RecordId::authority(account, broker)),
            Write::Asset { asset, ref record } => {
                // No movement reads a supply. Without this, one deposit of cash would void every plan after it.
                let has_same_terms = |old: &Asset| Asset { supply: record.supply, ..old.clone() } == **record;
                if !planned(asset).is_some_and(has_same_terms) {
                    self.insert(RecordId::asset(asset));
                }
            }
            Write::Date(_) | Write::DateLimit(_) => self.insert(RecordId::DATE),
            // A module never changes, and a movement reaches it only through an asset that names it.
            Write::Rule { .. } => {}
            // Plans are checked against the balances themselves.
            Write::Balance { .. } | Write::Credit { .. } => {}
        }
    }

    #[inline]
    pub fn contains_any(&self, records: &[RecordId]) -> bool {
        let contains = |&RecordId(id): &RecordId| self.bits[usize::from(id / 64)] >> (id % 64) & 1 == 1;
        !self.is_empty && records.iter().any(contains)
    }

    pub fn clear(&mut self) {
        if !self.is_empty {
            self.bits.fill(0);
            self.is_empty = true;
        }
    }

    fn insert(&mut self, RecordId(id): RecordId) {
        self.bits[usize::from(id / 64)] |= 1 << (id % 64);
        self.is_empty = false;
    }
}
