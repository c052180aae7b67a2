//! Balances that wait for the next seal, as nobody reads the base before it.
//!
//! A third of a batch's writes are replaced within it. The rest are set in order, so that neighbours share the way to their
//! accounts, and a wide account's balances the way through its tree.

use keelhaul_clearing::{AccountId, Amount, AssetId, PARTITIONS, Shard};

type Balance = (AccountId, AssetId, Amount);

pub(super) struct Deferred {
    shard: Shard,
    /// Each partition's, as they came.
    lists: Vec<Vec<Balance>>,
    len: usize,
}

impl Deferred {
    pub fn new(shard: Shard) -> Self {
        Self { shard, lists: vec![Vec::new(); PARTITIONS.into()], len: 0 }
    }

    pub fn len(&self) -> usize {
        self.len
    }

    pub fn is_empty(&self) -> bool {
        self.len == 0
    }

    /// Another shard's is ignored.
    #[inline]
    pub fn push(&mut self, account: AccountId, asset: AssetId, amount: Amount) {
        if self.shard.contains(account) {
            self.lists[usize::from(account.partition())].push((account, asset, amount));
            self.len += 1;
        }
    }

    /// Hands over the last value of each of a partition's balances, in order.
    pub fn take(&mut self, partition: u16) -> Vec<Balance> {
        let mut list = std::mem::take(&mut self.lists[usize::from(partition)]);
        let key = |&(account, asset, _): &Balance| u64::from(account.0) << 32 | u64::from(asset.0);
        self.len -= list.len();
        list.reverse();
        list.sort_by_key(key);
        list.dedup_by_key(|balance| key(balance));
        list
    }
}
