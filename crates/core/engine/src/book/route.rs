//! Naming what a batch of transactions will touch, and having the shards gather it.
//!
//! All of this is a guess. What it misses is read under a shard's lock, so a mistake costs time and changes no result.

use std::{ops::Range, sync::Arc};

use foldhash::HashMap;
use keelhaul_clearing::{
    AccountId, AssetId, BrokerId, Lifecycle, Ranges, Reach, Record, RowKey, Seq, Touch, Transaction,
};
use keelhaul_rules::HostCall;
use keelhaul_state::{Gathered, Involved, SharedTerms, Wanted};

use super::shards::{ByShard, Shards, shard_of};
use crate::traces::ChunkTraces;

/// Transactions that are gathered for together.
pub(crate) struct Batch {
    pub seqs: Range<Seq>,
    pub transactions: Vec<Transaction>,
    /// Those that have come so far, which say what the rules will read.
    pub traces: Vec<Arc<ChunkTraces>>,
}

/// All that was gathered for a batch.
pub(crate) struct Supplies {
    pub gathered: Vec<Gathered>,
    pub assets: Vec<AssetId>,
}

/// What routing needs to know.
#[derive(Clone)]
pub(crate) struct Router {
    pub shards: Shards,
    pub terms: SharedTerms,
    pub has_lifecycles: bool,
}

impl Router {
    /// Gathers in two rounds, as only an instruction or a reservation says which balances it will move.
    pub fn gather(self, batch: Batch, then: impl FnOnce(Option<Supplies>) + Send + 'static) {
        let mut named = ByShard::<Wanted>::default();
        for transaction in &batch.transactions {
            transaction.for_each_named_row(|key| named[shard_of(key.home())].rows.push(key));
        }
        self.shards.clone().gather(named, move |rows| {
            let Some(mut gathered) = rows else { return then(None) };
            let Routes { wanted, assets, .. } = self.route(&batch, &gathered);
            self.shards.gather(wanted, move |rest| {
                then(rest.map(|rest| {
                    gathered.extend(rest);
                    Supplies { gathered, assets }
                }));
            });
        });
    }

    fn route(&self, batch: &Batch, named: &[Gathered]) -> Routes {
        let rows = named.iter().flat_map(|it| &it.rows).filter(|(_, value)| !value.is_empty());
        let rows = HashMap::from_iter(rows.map(|(key, value)| (*key, &value[..])));
        let row = |key| rows.get(&key).copied();
        let (mut routes, mut touches) = (Routes::new(batch.transactions.len()), Vec::new());
        for transaction in &batch.transactions {
            transaction.for_each_touch(Ranges::Whole, row, |touch| touches.push(touch));
            transaction.for_each_count(row, |key| routes.row(key));
        }
        for (touch, terms) in touches.iter().zip(self.terms.of_all(&touches, |touch| touch.asset)) {
            let terms = terms.filter(|_| touch.reach >= Reach::Asset);
            routes.touch(touch, terms);
            if terms.is_some() && self.has_lifecycles {
                routes.row(Lifecycle::key(touch.asset));
            }
        }
        for traces in batch.traces.iter().map(|chunk| chunk.decoded()) {
            let from_first = &traces[traces.partition_point(|trace| trace.seq < batch.seqs.start)..];
            let own = from_first.iter().take_while(|trace| trace.seq < batch.seqs.end);
            own.flat_map(|trace| &trace.read_set).for_each(|&(question, _)| routes.question(question));
        }
        routes
    }
}

/// What is wanted of each shard, with most repeats left out.
struct Routes {
    wanted: ByShard<Wanted>,
    assets: Vec<AssetId>,
    /// The hashes of what was named, in a table that forgets on a collision.
    seen: Box<[u64; 1 << SEEN_BITS]>,
}

const SEEN_BITS: u32 = 11;

/// What tells the keys of different kinds apart.
enum Kind {
    Account = 1,
    Balance,
    Asset,
    Row,
}

impl Routes {
    fn new(transactions: usize) -> Self {
        let room = transactions / 4;
        let wanted = |_| Wanted {
            accounts: Vec::with_capacity(room),
            balances: Vec::with_capacity(2 * room),
            rows: vec![],
        };
        Self { wanted: std::array::from_fn(wanted), assets: Vec::new(), seen: Box::new([0; _]) }
    }

    #[inline]
    fn is_new(&mut self, kind: Kind, high: u32, low: u32) -> bool {
        const SPREAD: u64 = 0x9e37_79b9_7f4a_7c15;
        let key = (u64::from(high) << u32::BITS | u64::from(low)) ^ (kind as u64).wrapping_mul(SPREAD);
        let hash = key.wrapping_mul(SPREAD);
        std::mem::replace(&mut self.seen[(hash >> (u64::BITS - SEEN_BITS)) as usize], hash) != hash
    }

    #[inline]
    fn account(&mut self, account: AccountId, trader: BrokerId) {
        if self.is_new(Kind::Account, trader.0.into(), account.0) {
            self.wanted[shard_of(account)].accounts.push((account, trader));
        }
    }

    #[inline]
    fn balance(&mut self, account: AccountId, asset: AssetId) {
        if self.is_new(Kind::Balance, asset.0, account.0) {
            self.wanted[shard_of(account)].balances.push((account, asset));
        }
    }

    /// It must be its owner's only row of that table.
    #[inline]
    fn row(&mut self, key: RowKey) {
        if self.is_new(Kind::Row, key.table as u32, key.owner) {
            self.wanted[shard_of(key.home())].rows.push(key);
        }
    }

    #[inline]
    fn touch(&mut self, &Touch { accounts, asset, reach, trader }: &Touch, terms: Option<Involved>) {
        accounts.into_iter().for_each(|account| self.account(account, trader));
        if reach >= Reach::Asset && self.is_new(Kind::Asset, 0, asset.0) {
            self.assets.push(asset);
        }
        if reach >= Reach::Balances {
            accounts.into_iter().for_each(|account| self.balance(account, asset));
        }
        let Some(Involved { cash, issuer, is_ruled }) = terms else { return };
        let is_charged = is_ruled && reach >= Reach::Balances;
        if is_charged || reach >= Reach::Cash {
            accounts.into_iter().for_each(|account| self.balance(account, cash));
        }
        if is_charged || reach == Reach::Issuer {
            self.balance(issuer, cash);
        }
        match reach {
            Reach::Cash => self.balance(AccountId::FEES, cash),
            Reach::Issuer => {
                self.account(issuer, BrokerId::VENUE);
                self.balance(issuer, asset);
            }
            // An agent's operation, which asks who carries the issuer.
            Reach::Asset if accounts[0] == accounts[1] => self.account(issuer, BrokerId::VENUE),
            Reach::Accounts | Reach::Asset | Reach::Balances => {}
        }
    }

    /// An id that is out of range is never looked up, so narrowing it costs at most a needless search.
    fn question(&mut self, question: HostCall) {
        match question {
            HostCall::Balance { account, asset } | HostCall::Holds { account, asset, amount: 1.. } => {
                self.balance(AccountId(account as u32), AssetId(asset as u32));
            }
            HostCall::Class { account } | HostCall::Holds { account, .. } => {
                self.account(AccountId(account as u32), BrokerId::VENUE);
            }
            HostCall::Price { .. }
            | HostCall::CouponBps { .. }
            | HostCall::Frequency { .. }
            | HostCall::CouponsLeft { .. }
            | HostCall::Date => {}
        }
    }
}
