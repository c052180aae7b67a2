//! For which issuers a reader is the agent. Every read that only an agent may make asks here.

use std::collections::BTreeSet;

use keelhaul_clearing::{AccountId, AssetId, BrokerId, Seq};
use keelhaul_protocol::{
    api::{Code, Failure},
    results::{Read, ReadResult, balances::BalanceQuery},
};

use crate::service::Service;

const ISSUERS_AT_ONCE: usize = 512;

/// Those of the issuers whose agent it is after the transaction `seq` or later, and the last at which any was read.
pub(super) async fn represented(
    service: &Service,
    reader: BrokerId,
    issuers: BTreeSet<AccountId>,
    mut seq: Seq,
) -> Result<(BTreeSet<AccountId>, Seq), Failure> {
    if reader == BrokerId::VENUE {
        return Ok((issuers, seq));
    }
    let mut represented = BTreeSet::new();
    for some in Vec::from_iter(issuers).chunks(ISSUERS_AT_ONCE) {
        // Only the records are wanted, and to name no asset would read every balance.
        let query = BalanceQuery::of(some.iter().copied()).with_assets([AssetId(0)]);
        let (read_at, found) = service.for_venue().read(Read::Balances(query), Some(seq)).await?;
        if matches!(found, ReadResult::NotCarried(_) | ReadResult::TooLarge) {
            return Err(Code::Unavailable.because("a resolver did not give the issuer's account"));
        }
        let pages = some.iter().zip(found.unwrap_balances().0);
        let own = pages.filter(|(_, page)| page.record.is_some_and(|it| reader.is_agent_of(it)));
        represented.extend(own.map(|it| *it.0));
        seq = read_at;
    }
    Ok((represented, seq))
}
