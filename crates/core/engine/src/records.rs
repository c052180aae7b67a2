//! Telling which plans have read a record that has changed since their snapshot.
//!
//! A *record* is any part of the state but a balance: an asset's terms, an account's, an authority. Records seldom
//! change, so a plan notes only a short hash of each one that it read. If two hashes collide, a transaction is
//! executed again needlessly, and nothing worse happens.

use keelhaul_clearing::{AccountId, Amount, Asset, AssetId, BrokerId, Price, View, Write};
use keelhaul_state::State;

use crate::snapshot::Snapshot;

/// The hash of a record's name.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) struct RecordId(u16);

impl RecordId {
    /// The business date, with its limit.
    pub const DATE: Self = Self(0);
    pub const FEATURE_LEVEL: Self = Self(1);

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

    /// Fibonacci hashing, of which the top 16 bits are kept.
    #[inline]
    fn hash(kind: u64, name: u64) -> Self {
        Self(((name << 2 | kind).wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 48) as u16)
    }
}

/// What the serial pass has lately done to records.
#[derive(Default)]
pub(crate) struct RecordChanges {
    /// The writes of this step, which the snapshot lacks.
    writes: Vec<Write>,
    this_step: ChangedRecords,
    /// The plans that this step follows were made during the last, on a snapshot from its beginning.
    last_step: ChangedRecords,
}

impl RecordChanges {
    /// Brings the snapshot up to date.
    pub fn begin_step(&mut self, snapshot: &mut Snapshot) {
        self.writes.drain(..).for_each(|write| snapshot.apply(&write));
        std::mem::swap(&mut self.this_step, &mut self.last_step);
        self.this_step.clear();
    }

    /// Notes a write that is about to be made to `state`.
    pub fn note(&mut self, write: &Write, state: &State) {
        self.this_step.note(write, state);
        self.writes.push(write.clone());
    }

    /// Whether a plan that read these records may be out of date.
    #[inline]
    pub fn includes_any(&self, records: &[RecordId]) -> bool {
        self.this_step.contains_any(records) || self.last_step.contains_any(records)
    }
}

/// One bit for each [`RecordId`].
struct ChangedRecords {
    bits: Box<[u64; (1 << u16::BITS) / 64]>,
    is_empty: bool,
}

impl Default for ChangedRecords {
    fn default() -> Self {
        Self { bits: Box::new([0; _]), is_empty: true }
    }
}

impl ChangedRecords {
    fn note(&mut self, write: &Write, state: &State) {
        match *write {
            Write::Accounts { first, count, .. } => {
                first.range(count).for_each(|account| self.insert(RecordId::account(account)));
            }
            Write::Authority { account, broker, .. } => self.insert(RecordId::authority(account, broker)),
            Write::Asset { asset, ref record } => {
                if !state.asset(asset).is_some_and(|old| lasting_terms(old) == lasting_terms(record)) {
                    self.insert(RecordId::asset(asset));
                }
            }
            Write::Date(_) | Write::DateLimit(_) => self.insert(RecordId::DATE),
            // A module never changes, and a movement reaches it only through an asset that names it.
            Write::Rule { .. } => {}
            Write::FeatureLevel(_) => self.insert(RecordId::FEATURE_LEVEL),
            // Plans are checked against the balances themselves.
            Write::Balance { .. } | Write::Credit { .. } => {}
        }
    }

    #[inline]
    fn contains_any(&self, records: &[RecordId]) -> bool {
        let contains = |&RecordId(id): &RecordId| self.bits[usize::from(id / 64)] >> (id % 64) & 1 == 1;
        !self.is_empty && records.iter().any(contains)
    }

    fn clear(&mut self) {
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

/// An asset's record, without the two fields whose changes void no plan. No movement reads a supply, and every new
/// price is worked out before the plans are made.
fn lasting_terms(record: &Asset) -> Asset {
    let mut terms = Asset { supply: Amount(0), ..record.clone() };
    terms.listing.security.iter_mut().for_each(|security| security.price = Price(0));
    terms
}
