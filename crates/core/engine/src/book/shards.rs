//! The shards, each of which owns some partitions in a lane of its own.

use std::sync::Arc;

use keelhaul_clearing::{Account, AccountId, Amount, AssetId, Authority, BrokerId, Row, Shard, Write};
use keelhaul_scheduler::{Lane, Scheduler, Ticket};
use keelhaul_state::{Gathered, State, Wanted};
use parking_lot::Mutex;

/// More than there are busy workers, so that a far read seldom finds its shard locked.
pub(crate) const SHARDS: usize = 16;

/// A list for each shard.
pub(crate) type ByShard<T> = [T; SHARDS];

#[inline]
pub(crate) fn shard_of(account: AccountId) -> usize {
    usize::from(account.partition()) % SHARDS
}

/// What the shards gathered, or `None` if any had given up its partitions by then.
pub(crate) type Harvest = Option<Vec<Gathered>>;

/// Writes for one shard, by kind. They have no boxes, since memory that another thread has freed is slow to use again.
#[derive(Default)]
pub(crate) struct Changes {
    pub accounts: Vec<(AccountId, u32, Account)>,
    pub balances: Vec<(AccountId, AssetId, Amount)>,
    pub authorities: Vec<(AccountId, BrokerId, Option<Authority>)>,
    pub rows: Vec<Row>,
}

impl Changes {
    pub fn is_empty(&self) -> bool {
        self.accounts.is_empty()
            && self.balances.is_empty()
            && self.authorities.is_empty()
            && self.rows.is_empty()
    }

    /// Leaves room for as many again.
    pub fn take(&mut self) -> Self {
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
    fn into_writes(self) -> impl Iterator<Item = Write> {
        let accounts =
            self.accounts.into_iter().map(|(first, count, record)| Write::Accounts { first, count, record });
        let balances = self.balances.into_iter().map(|(account, asset, amount)| Write::Balance {
            account,
            asset,
            amount,
        });
        let authorities = self.authorities.into_iter().map(|(account, broker, record)| Write::Authority {
            account,
            broker,
            record: record.map(Box::new),
        });
        accounts.chain(balances).chain(authorities).chain(self.rows.into_iter().map(Box::new).map(Write::Row))
    }
}

/// A shard does its jobs in the order in which they were given. It is empty while the book is whole.
#[derive(Clone)]
pub(crate) struct Shards(Arc<ByShard<Lane<Option<State>>>>);

impl Shards {
    pub fn new(scheduler: &Scheduler) -> Self {
        Self(Arc::new(std::array::from_fn(|_| scheduler.lane(None))))
    }

    /// Moves all of a state's partitions to the shards.
    pub fn fill(&self, whole: &mut State) {
        for (index, lane) in (0..).zip(self.0.iter()) {
            *lane.lock() = Some(whole.take_shard(Shard { index, count: SHARDS as u16 }));
        }
    }

    /// Waits for all that they were given to do, and takes their partitions back.
    pub fn drain_into(&self, whole: &mut State) {
        self.0.iter().for_each(|lane| whole.adopt(lane.drain().take().expect("the book is split")));
    }

    /// Has a shard make some writes.
    pub fn scatter(&self, shard: usize, changes: Changes) -> Ticket<()> {
        self.0[shard].ask(|state| state.as_mut().expect("the book is split").apply_all(changes.into_writes()))
    }

    pub fn visit(&self, job: impl Fn(&State) + Send + Sync + 'static) {
        for (lane, job) in self.0.iter().zip(std::iter::repeat_n(Arc::new(job), SHARDS)) {
            lane.push(move |state| job(state.as_ref().expect("the book is split")));
        }
    }

    /// Has each gather what is wanted of it. The one that is done last goes on with `then`.
    pub fn gather(&self, wanted: ByShard<Wanted>, then: impl FnOnce(Harvest) + Send + 'static) {
        let harvest = Arc::new(Mutex::new((Some(Vec::with_capacity(SHARDS)), then)));
        let finish = |harvest| {
            if let Some((harvest, then)) = Arc::into_inner(harvest).map(Mutex::into_inner) {
                call(then, harvest);
            }
        };
        for (lane, wanted) in self.0.iter().zip(wanted).filter(|(_, wanted)| !wanted.is_empty()) {
            let harvest = harvest.clone();
            lane.push(move |state| {
                let gathered = state.as_ref().map(|state| state.gather(wanted));
                match (&mut harvest.lock().0, gathered) {
                    (Some(all), Some(gathered)) => all.push(gathered),
                    (all, _) => *all = None,
                }
                finish(harvest);
            });
        }
        finish(harvest);
    }

    /// Reads an account's shard between two of its jobs.
    pub fn read<R>(&self, account: AccountId, read: impl FnOnce(&State) -> R) -> R {
        read(self.0[shard_of(account)].lock().as_ref().expect("the book is split"))
    }
}

fn call(then: impl FnOnce(Harvest), harvest: Harvest) {
    then(harvest);
}
