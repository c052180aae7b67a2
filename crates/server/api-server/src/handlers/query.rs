//! Queries of balances: of whole accounts, of some of their assets, or page by page.

use bytes::Bytes;
use keelhaul_api_types as rpc;
use keelhaul_clearing::{AccountId, AssetId, BrokerId, Seq};
use keelhaul_protocol::{
    api::{Code, Failure},
    results::{
        Read, ReadResult, VENUE_QUERY_ACCOUNTS_MAX,
        balances::{BalanceQuery, Balances, QUERY_ASSETS_MAX, balances_max},
    },
};

use super::{
    books::{build, by_asset},
    reads::not_carried,
};
use crate::{broker_quota::Work, caller::Caller};

const QUERY_ACCOUNTS_MAX: usize = 10_000;

/// A reply whose balances are still as the resolver sent them. To put them in maps costs more than to encode them.
pub struct Found {
    seq: Seq,
    accounts: Vec<(rpc::AccountBalances, Balances)>,
}

impl Found {
    pub fn reply(&self) -> rpc::QueryReply {
        let whole = |(account, balances): &(rpc::AccountBalances, _)| rpc::AccountBalances {
            balances: numbers(balances).collect(),
            ..account.clone()
        };
        rpc::QueryReply { seq: self.seq.0, accounts: self.accounts.iter().map(whole).collect() }
    }

    /// The reply as a message of gRPC.
    pub fn encode(&self) -> Bytes {
        let accounts = self.accounts.iter().map(|(account, balances)| (account, numbers(balances)));
        rpc::QueryReply::encode_from(self.seq.0, accounts)
    }
}

fn numbers(balances: &Balances) -> impl Iterator<Item = (u32, u64)> {
    balances.iter().map(|(asset, amount)| (asset.0, amount.0))
}

fn too_large(broker: BrokerId) -> Failure {
    Code::TooLarge.because(format_args!(
        "field `accounts` asks for over {} balances: name fewer accounts or `assets`, or read in pages with `limit` and \
         `after_asset`",
        balances_max(broker)
    ))
}

fn checked(broker: BrokerId, request: &rpc::QueryRequest) -> Result<BalanceQuery, Failure> {
    let most = if broker == BrokerId::VENUE { VENUE_QUERY_ACCOUNTS_MAX } else { QUERY_ACCOUNTS_MAX };
    if request.accounts.len() > most {
        return Err(Code::TooLarge.because(format_args!("field `accounts` holds at most {most}")));
    }
    if request.assets.len() > QUERY_ASSETS_MAX {
        return Err(Code::TooLarge.because(format_args!("field `assets` holds at most {QUERY_ASSETS_MAX}")));
    }
    if request.accounts.len() * request.assets.len() > balances_max(broker) {
        return Err(too_large(broker));
    }
    if request.limit == Some(0) {
        return Err(Code::Malformed.because("field `limit` must be at least 1"));
    }
    Ok(BalanceQuery {
        after: request.after_asset.map(AssetId),
        limit: request.limit.unwrap_or(u32::MAX),
        ..BalanceQuery::of(request.accounts.iter().copied().map(AccountId))
            .with_assets(request.assets.iter().copied().map(AssetId))
    })
}

pub async fn query(caller: &Caller, request: rpc::QueryRequest) -> Result<Found, Failure> {
    caller.ensure_kept(request.generation.as_deref(), request.min_seq.unwrap_or(0)).await?;
    let (broker, query) = (caller.broker, checked(caller.broker, &request)?);
    caller.expect_items(request.accounts.len())?;
    let work = if request.min_seq.is_some() { Work::Reading } else { Work::ReadingLatest };
    let service = &caller.with_permit(work(request.accounts.len())).await?;
    let read = service.read(Read::Balances(query.clone()), request.min_seq.map(Seq));
    let (seq, (pages, has_reservations)) = match read.await? {
        (_, ReadResult::NotCarried(account)) => return Err(not_carried(account.0)),
        (_, ReadResult::TooLarge) => return Err(too_large(broker)),
        (seq, found) => (seq, found.unwrap_balances()),
    };
    let place = |&account: &u32| (account, query.accounts.partition_point(|other| other.0 < account));
    let places = Vec::from_iter(request.accounts.iter().map(place));
    // An account may be named many times.
    let balance_count: usize = places.iter().map(|&(_, place)| pages[place].balances.count()).sum();
    if balance_count > balances_max(broker) {
        return Err(too_large(broker));
    }
    // A balance is two numbers, in a map.
    caller.expect_items(balance_count / 4)?;
    let item_count = places.iter().map(|&(_, place)| 1 + pages[place].reserved.len() / 4).sum();
    let show = move |(account, place): (u32, usize)| {
        let page = &pages[place];
        if broker != BrokerId::VENUE && page.record.is_none_or(|record| record.broker != broker) {
            return Err(not_carried(account));
        }
        let shown = rpc::AccountBalances {
            account,
            balances: Default::default(),
            reserved: has_reservations.then(|| rpc::Amounts { amounts: by_asset(&page.reserved) }),
            next: page.balances.iter().next_back().filter(|_| page.has_more).map(|(asset, _)| asset.0),
        };
        Ok((shown, page.balances.clone()))
    };
    let accounts = build(caller, item_count, move || places.into_iter().map(show).collect()).await?;
    Ok(Found { seq, accounts })
}
