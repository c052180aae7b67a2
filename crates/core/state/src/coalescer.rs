//! Write coalescing: what a run of transactions changed, with most of the repeats left out.
//!
//! A hot account's balance changes hundreds of times in one block, and only the last value matters to those
//! who apply it. So balances wait unpacked, where a later write can replace an earlier. They are found by a
//! small table that simply forgets on a collision: that costs a repeat, and no traffic can make it slow.
//!
//! Balances that waited together may be listed in any order that keeps each account's, so they are sorted by group.

use keelhaul_clearing::{AccountId, Amount, AssetId, GROUPS, Packed, Packer, Shard, Write, WriteRun};

/// The table and the waiting balances together stay in the second-level cache.
const TABLE_BITS: u32 = 13;
const WAITING_MAX: usize = 4096;
/// With fewer balances than this, their runs would take nearly as long to read as they do.
const GROUPED_MIN: usize = 4 * GROUPS as usize;

/// Collects writes. The same writes always give the same list, whatever came before the last [`take`](Self::take).
#[derive(Debug, smart_default::SmartDefault)]
pub struct WriteCoalescer {
    packed: Packer<Write>,
    /// Only the first `waiting_count` mean anything.
    #[default(Box::new([Default::default(); _]))]
    waiting: Box<[(AccountId, AssetId, Amount); WAITING_MAX]>,
    waiting_count: usize,
    /// By a balance's hash, where in `waiting` one with that hash was last put. It is never cleared.
    #[default(Box::new([0; _]))]
    places: Box<[u16; 1 << TABLE_BITS]>,
    /// Whether it sorts balances by group, and lists the runs. It may change only between two lists.
    pub is_grouping: bool,
    groups: [Packer<Write>; GROUPS as usize],
    runs: Packer<WriteRun>,
    /// How much of `packed` the runs cover.
    covered_bytes: usize,
}

impl WriteCoalescer {
    /// Hands over writes that have the effect of all that were pushed, and starts again.
    pub fn take(&mut self) -> Packed<Write> {
        self.take_with_runs().0
    }

    /// As [`Self::take`], with runs that cover the whole list if it is grouping, and else with none.
    pub fn take_with_runs(&mut self) -> (Packed<Write>, Packed<WriteRun>) {
        self.pack();
        if self.is_grouping {
            self.end_mixed_run();
        }
        self.covered_bytes = 0;
        (self.packed.take_copy(), self.runs.take_copy())
    }

    /// Starts again, as somebody else has finished the list. Returns how many of that list's writes are
    /// made already. The others may be made again or for the first time, to the same effect.
    pub fn abandon(&mut self) -> usize {
        self.waiting_count = 0;
        self.take().len()
    }

    fn pack(&mut self) {
        let count = std::mem::take(&mut self.waiting_count);
        let is_grouped = self.is_grouping && count >= GROUPED_MIN;
        for &(account, asset, amount) in &self.waiting[..count] {
            let group = &mut self.groups[usize::from(Shard::of(account, GROUPS).index)];
            let list = if is_grouped { group } else { &mut self.packed };
            list.push_write(&Write::Balance { account, asset, amount });
        }
        if is_grouped {
            self.end_mixed_run();
            for (group, list) in (0..).zip(&mut self.groups).filter(|(_, list)| list.count() > 0) {
                let (count, bytes) = (list.count(), list.size_bytes() as u32);
                self.runs.push(&WriteRun::Balances { group, count, bytes });
                self.packed.drain_from(list);
            }
            self.covered_bytes = self.packed.size_bytes();
        }
    }

    fn end_mixed_run(&mut self) {
        let bytes = (self.packed.size_bytes() - self.covered_bytes) as u32;
        if bytes > 0 {
            self.runs.push(&WriteRun::Mixed { bytes });
        }
    }

    /// Takes a write that was just made.
    #[inline]
    pub fn push(&mut self, write: &Write) {
        let &Write::Balance { account, asset, amount } = write else {
            // This write may add to balances, so the earlier writes of balances must be listed before it.
            self.pack();
            return self.packed.push(write);
        };
        self.push_balance(account, asset, amount);
    }

    /// As [`Self::push`], but a write that has no bearing on balances goes ahead of those that wait, so more of them are
    /// coalesced. Version 0.4 does not do that, and all resolvers must make the same blocks.
    #[inline]
    pub fn push_ahead(&mut self, write: &Write) {
        match write {
            Write::Authority { .. } | Write::Row(_) | Write::Asset { .. } => self.packed.push(write),
            _ => self.push(write),
        }
    }

    /// As [`Self::push`], for a [`Write::Balance`].
    #[inline]
    pub fn push_balance(&mut self, account: AccountId, asset: AssetId, amount: Amount) {
        if self.waiting_count == WAITING_MAX {
            self.pack();
        }
        let (place, count) = (&mut self.places[hash(account, asset)], self.waiting_count);
        let earlier = self.waiting[usize::from(*place)];
        let is_repeat = (usize::from(*place) < count) & (earlier.0 == account) & (earlier.1 == asset);
        *place = std::hint::select_unpredictable(is_repeat, *place, count as u16);
        self.waiting[usize::from(*place)] = (account, asset, amount);
        self.waiting_count += usize::from(!is_repeat);
    }
}

/// Fibonacci hashing. Every resolver must make the same blocks, so it is not left to a library.
#[inline]
fn hash(account: AccountId, asset: AssetId) -> usize {
    let key = u64::from(asset.0) << 32 | u64::from(account.0);
    (key.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> (u64::BITS - TABLE_BITS)) as usize
}
