//! Reads that the shards serve, all just after one transaction, while execution goes on.
//!
//! What a query of balances will cost is not known until it is done. So it first gets only a small `room`, for which its
//! reader pays in advance. One that needs more waits its turn again, and pays for what its accounts were seen to hold.

use std::{
    collections::VecDeque,
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
    time::Duration,
};

use keelhaul_clearing::{AccountId, AssetId, BrokerId, FeatureLevel, Lifecycle, Record, Seq, View};
use keelhaul_engine::{Book, Scheduler, Ticket};
use keelhaul_protocol::{
    NodeId, Time,
    results::{
        ReadResult,
        assets::AssetPage,
        balances::{AccountPage, BalanceQuery, balances_max},
    },
};

use keelhaul_state::{PREFETCH_BATCH, State};

use super::{
    answers::{Answer, BALANCE_TIME, RECORD_TIME},
    balances::{page, page_time},
};
use crate::shard_lookups::look_up;

/// At first a query may find so many balances, and so many more for each account.
const ROOM_MIN: usize = 512;
const ROOM_PER_ACCOUNT: usize = 32;

/// Who waits for an answer.
#[derive(Clone, Copy)]
pub(super) struct Asked {
    pub reader: BrokerId,
    pub asker: (NodeId, u64),
    pub asked_at: Time,
    /// The last transaction that the answer shows.
    pub seq: Seq,
    /// The time that its reader has paid for in advance.
    pub deposit: Duration,
}

pub(super) struct Served {
    pub asked: Asked,
    /// The error is a query that had too little room, with the most that it could have found.
    pub found: Result<ReadResult, (BalanceQuery, usize)>,
    pub time: Duration,
}

struct Query {
    asked: Asked,
    query: BalanceQuery,
    room: usize,
    /// The balances that the shards have copied for it so far.
    copied: AtomicUsize,
    /// And the most that they could have.
    needed: AtomicUsize,
}

pub(super) struct OnShards {
    scheduler: Scheduler,
    /// This turn's queries, which go to the shards together.
    queries: Vec<Query>,
    under_way: VecDeque<Ticket<Vec<Served>>>,
}

/// How many balances a query is given room for, beyond those that it is known to need.
pub(super) fn room(reader: BrokerId, query: &BalanceQuery, needed: usize) -> usize {
    (needed + ROOM_MIN + ROOM_PER_ACCOUNT * query.accounts.len()).min(balances_max(reader))
}

/// About the most that the shards will spend on a query.
pub(super) fn deposit(query: &BalanceQuery, room: usize) -> Duration {
    let balances = room + query.accounts.len() * query.assets.len();
    RECORD_TIME * query.accounts.len() as u32 + BALANCE_TIME * balances as u32
}

impl Query {
    fn page(&self, account: AccountId, state: &State) -> Result<AccountPage, ReadResult> {
        let named = if self.query.assets.is_empty() { usize::MAX } else { self.query.assets.len() };
        let width = state.holder(account).map_or(0, |holder| holder.width());
        self.needed.fetch_add(width.min(named).min(self.query.limit as usize), Relaxed);
        let left = self.room.saturating_sub(self.copied.load(Relaxed));
        let page = page(self.asked.reader, &self.query, account, left, state)?;
        self.copied.fetch_add(page.balances.count(), Relaxed);
        Ok(page)
    }

    /// Takes the pages of its accounts from those of a turn's queries.
    fn answer(
        &self,
        all: impl Iterator<Item = Result<AccountPage, ReadResult>>,
        has_reservations: bool,
    ) -> Served {
        let Self { asked, query, room, copied, needed } = self;
        let (mut pages, mut refusal, mut time) =
            (Vec::with_capacity(query.accounts.len()), None, Duration::ZERO);
        for page in all.take(query.accounts.len()) {
            time += RECORD_TIME + page.as_ref().map_or(Duration::ZERO, |page| page_time(page, query));
            match page {
                Ok(page) => pages.push(page),
                Err(ReadResult::TooLarge) => {}
                Err(not_carried) => refusal = refusal.or(Some(not_carried)),
            }
        }
        // A page that was cut short for want of room has one balance too many.
        let fits = pages.len() == query.accounts.len() && copied.load(Relaxed) <= *room;
        let found = refusal.or(fits.then_some(ReadResult::Balances(pages, has_reservations)));
        let found = found.or((*room == balances_max(asked.reader)).then_some(ReadResult::TooLarge));
        Served { asked: *asked, found: found.ok_or_else(|| (query.clone(), needed.load(Relaxed))), time }
    }
}

impl OnShards {
    pub fn new(scheduler: Scheduler) -> Self {
        Self { scheduler, queries: Vec::new(), under_way: VecDeque::new() }
    }

    /// Adds a query to those of the next [`Self::begin_queries`], before which nothing may be executed.
    pub fn push_query(&mut self, asked: Asked, query: BalanceQuery, room: usize) {
        self.queries.push(Query { asked, query, room, copied: 0.into(), needed: 0.into() });
    }

    pub fn begin_queries(&mut self, book: &Book) {
        if self.queries.is_empty() {
            return;
        }
        let queries: Arc<[Query]> = self.queries.drain(..).collect();
        let wanted = (0..)
            .zip(&*queries)
            .flat_map(|(place, it)| it.query.accounts.iter().map(move |&account| (place, account)));
        let (wanted, shared) = (wanted.collect(), queries.clone());
        let find = move |state: &State, wanted: &[(usize, AccountId)]| {
            let mut pages = Vec::with_capacity(wanted.len());
            for batch in wanted.chunks(PREFETCH_BATCH) {
                state.prefetch_accounts(batch.iter().map(|&(_, account)| account));
                pages.extend(batch.iter().map(|&(place, account)| shared[place].page(account, state)));
            }
            pages
        };
        let has_reservations = book.catalog().feature_level() > FeatureLevel::FIRST;
        let answer = move |_: &[_], pages: Vec<_>| {
            let mut pages = pages.into_iter();
            queries.iter().map(|query| query.answer(&mut pages, has_reservations)).collect()
        };
        self.under_way.push_back(look_up(
            book,
            &self.scheduler,
            wanted,
            |&(_, account)| account,
            find,
            answer,
        ));
    }

    /// Gives an answer back if it is whole, and otherwise has the shards complete it.
    pub fn complete(&mut self, asked: Asked, answer: Answer, book: &Book) -> Option<ReadResult> {
        let served = move |found| vec![Served { asked, found: Ok(found), time: Duration::ZERO }];
        self.under_way.push_back(match answer {
            Answer::Whole(found) => return Some(found),
            Answer::Assets(page, assets) => {
                let home = |&asset: &AssetId| Lifecycle::key(asset).home();
                let find = |state: &State, assets: &[AssetId]| {
                    assets.iter().map(|&it| Lifecycle::read(state, it).map(Box::new)).collect()
                };
                look_up(
                    book,
                    &self.scheduler,
                    assets,
                    home,
                    find,
                    move |_, all: Vec<Option<Box<Lifecycle>>>| {
                        let lifecycles =
                            (0..).zip(all).filter_map(|(place, it)| Some((place, *it?))).collect();
                        served(ReadResult::Assets(AssetPage { lifecycles, ..page }))
                    },
                )
            }
            Answer::Brokers(accounts) => {
                let find = |state: &State, accounts: &[AccountId]| {
                    let batches = accounts
                        .chunks(PREFETCH_BATCH)
                        .inspect(|it| state.prefetch_accounts(it.iter().copied()));
                    batches.flatten().map(|&account| state.account(account).map(|it| it.broker)).collect()
                };
                look_up(
                    book,
                    &self.scheduler,
                    accounts,
                    |&it| it,
                    find,
                    move |_, brokers| served(ReadResult::Brokers(brokers)),
                )
            }
        });
        None
    }

    /// The next reads that are done.
    pub fn take_served(&mut self) -> Option<Vec<Served>> {
        self.under_way.front_mut()?.try_take().inspect(|_| drop(self.under_way.pop_front()))
    }

    pub fn forget(&mut self) {
        self.under_way.clear();
    }
}
