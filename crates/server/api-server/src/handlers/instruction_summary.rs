//! What is unsettled, and why, in totals.

use std::collections::{BTreeMap, BTreeSet};

use keelhaul_api_types as rpc;
use keelhaul_clearing::{AccountId, AssetId, BrokerId, Seq};
use keelhaul_protocol::{
    api::{Code, Failure},
    results::Read,
};

use super::open_items::{self, LIMIT_MAX, WORK};
use crate::{caller::Caller, service::Service};

/// A read of so many records keeps a resolver busy for well under a millisecond.
const RECORDS_AT_ONCE: usize = 2_048;

/// It counts one page of the list, so it costs a resolver and the caller's share what that does.
pub async fn summary(
    caller: &Caller,
    rpc::InstructionSummaryRequest { after }: rpc::InstructionSummaryRequest,
) -> Result<rpc::InstructionSummary, Failure> {
    let request = rpc::InstructionsRequest { after, limit: Some(LIMIT_MAX), ..Default::default() };
    let rpc::InstructionsReply { seq, instructions, next } =
        open_items::instructions(caller, request).await?;
    let service = &caller.with_permit(WORK).await?;
    let date = open_items::business_date(service, Some(Seq(seq))).await?;
    let cash =
        cash_assets(service, instructions.iter().map(|it| AssetId(it.asset)).collect(), Seq(seq)).await?;
    let sides =
        instructions.iter().filter(|_| caller.broker == BrokerId::VENUE).flat_map(|it| [it.seller, it.buyer]);
    let brokers = brokers(service, sides.collect(), Seq(seq)).await?;
    let mut sums = BTreeMap::<_, [(u64, u128); 2]>::new();
    for it in &instructions {
        let lacking = || Code::Unavailable.because("a resolver lacks an asset that is instructed");
        let (cash, wait) =
            (*cash.get(&it.asset).ok_or_else(lacking)?, it.waiting_for.as_deref().unwrap_or("ready"));
        let [seller, buyer] = [it.seller, it.buyer].map(|account| brokers.get(&account).copied());
        for broker in BTreeSet::from([None, seller, buyer]) {
            let [all, overdue] = sums.entry((broker, wait, cash)).or_default();
            for (count, amount) in std::iter::once(all).chain((it.settle_date < date).then_some(overdue)) {
                (*count, *amount) = (*count + 1, *amount + u128::from(it.cash_amount));
            }
        }
    }
    let totals =
        sums.into_iter().map(|((broker, wait, cash), [(count, amount), overdue])| rpc::InstructionTotal {
            broker,
            waiting_for: wait.to_owned(),
            cash,
            count,
            cash_amount: amount.to_string(),
            overdue_count: (overdue.0 > 0).then_some(overdue.0),
            overdue_cash_amount: (overdue.0 > 0).then(|| overdue.1.to_string()),
        });
    let (totals, by_broker) = totals.partition(|total| total.broker.is_none());
    Ok(rpc::InstructionSummary { seq, totals, by_broker, next, date })
}

async fn cash_assets(
    service: &Service,
    assets: BTreeSet<AssetId>,
    seq: Seq,
) -> Result<BTreeMap<u32, u32>, Failure> {
    let mut cash = BTreeMap::new();
    for some in Vec::from_iter(assets).chunks(RECORDS_AT_ONCE) {
        let (found, ..) = service.read(Read::Assets(some.to_vec()), Some(seq)).await?.1.unwrap_assets();
        cash.extend(
            found.iter().filter_map(|(asset, record, _)| Some((asset.0, record.listing.security?.cash.0))),
        );
    }
    Ok(cash)
}

async fn brokers(
    service: &Service,
    accounts: BTreeSet<u32>,
    seq: Seq,
) -> Result<BTreeMap<u32, u32>, Failure> {
    let mut brokers = BTreeMap::new();
    for some in Vec::from_iter(accounts).chunks(RECORDS_AT_ONCE) {
        let read = Read::Brokers(some.iter().map(|&account| (AccountId(account), 1)).collect());
        let found = service.read(read, Some(seq)).await?.1.unwrap_brokers();
        brokers.extend(
            some.iter().zip(found).filter_map(|(&account, broker)| Some((account, broker?.0.into()))),
        );
    }
    Ok(brokers)
}
