//! Writes that the ordered stage has made, on their way to the state. They are sorted by shard, so that several workers can make them.

use keelhaul_clearing::{Account, AccountId, Amount, AssetId, Authority, BrokerId, Row, Shard, Write};
use keelhaul_state::{PREFETCH_BATCH, State};

/// Several for each worker that writes, so that all of those are done at about the same time.
pub(super) const SHARDS: usize = 16;

#[inline]
pub(super) fn shard_of(account: AccountId) -> usize {
    Shard::of(account, SHARDS as u16).index.into()
}

#[derive(Default)]
pub(super) struct Changes {
    pub catalog: Vec<Write>,
    pub shards: [ShardChanges; SHARDS],
}

impl Changes {
    #[inline]
    pub fn of(&mut self, account: AccountId) -> &mut ShardChanges {
        &mut self.shards[shard_of(account)]
    }

    pub fn len(&self) -> usize {
        self.catalog.len() + self.shards.iter().map(ShardChanges::len).sum::<usize>()
    }

    /// Leaves room for as many again.
    pub fn take(&mut self) -> Self {
        Self {
            catalog: std::mem::take(&mut self.catalog),
            shards: self.shards.each_mut().map(ShardChanges::take),
        }
    }
}

/// They have no boxes, since memory that another thread has freed is slow to use again.
#[derive(Default)]
pub(super) struct ShardChanges {
    pub accounts: Vec<(AccountId, u32, Account)>,
    pub balances: Vec<(AccountId, AssetId, Amount)>,
    pub authorities: Vec<(AccountId, BrokerId, Option<Authority>)>,
    pub rows: Vec<Row>,
}

impl ShardChanges {
    fn len(&self) -> usize {
        self.accounts.len() + self.balances.len() + self.authorities.len() + self.rows.len()
    }

    fn take(&mut self) -> Self {
        fn take<T>(list: &mut Vec<T>) -> Vec<T> {
            std::mem::replace(list, Vec::with_capacity(list.len() * 5 / 4))
        }
        let Self { accounts, balances, authorities, rows } = self;
        Self {
            accounts: take(accounts),
            balances: take(balances),
            authorities: take(authorities),
            rows: take(rows),
        }
    }

    /// The order between kinds matters only in that an account is opened first.
    pub fn make(self, shard: &mut State) {
        let accounts = self.accounts.into_iter();
        apply_all(shard, accounts.map(|(first, count, record)| Write::Accounts { first, count, record }));
        shard.set_balances(&self.balances);
        let authorities = self.authorities.into_iter().map(|(account, broker, record)| Write::Authority {
            account,
            broker,
            record: record.map(Box::new),
        });
        apply_all(shard, authorities.chain(self.rows.into_iter().map(Box::new).map(Write::Row)));
    }
}

/// A shard lasts for one phase, which is too short to repay the tables that [`State::apply_all`] makes.
pub(super) fn apply_all(shard: &mut State, writes: impl Iterator<Item = Write>) {
    for batch in Vec::from_iter(writes).chunks(2 * PREFETCH_BATCH) {
        shard.prefetch_writes(batch);
        batch.iter().for_each(|write| shard.apply(write));
    }
}
