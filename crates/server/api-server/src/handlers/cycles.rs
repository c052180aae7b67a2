//! The totals of an asset's cycles of orders, which only its agent and the venue see.

use std::collections::BTreeMap;

use keelhaul_api_types as rpc;
use keelhaul_clearing::{Asset, AssetId, Cycle, Lifecycle, Seq};
use keelhaul_protocol::api::Failure;

use super::agents;
use crate::{caller::Caller, service::Service};

pub(super) struct Cycles(BTreeMap<u32, Lifecycle>);

impl Cycles {
    /// Those that the caller may see, of some assets that were read after the transaction `seq`.
    pub async fn read(
        caller: &Caller,
        service: &Service,
        assets: &[(AssetId, Asset, Lifecycle)],
        seq: Seq,
    ) -> Result<Self, Failure> {
        let dealing =
            assets.iter().filter(|(.., it)| it.forward || it.closed.is_some() || it.open.orders > 0);
        let dealing =
            dealing.filter_map(|(asset, record, it)| Some((asset.0, record.listing.security?.issuer, *it)));
        let issuers = dealing.clone().map(|it| it.1).collect();
        let (represented, _) = agents::represented(service, caller.broker, issuers, seq).await?;
        let shown = dealing.filter(|(_, issuer, _)| represented.contains(issuer));
        Ok(Self(shown.map(|(asset, _, it)| (asset, it)).collect()))
    }

    pub fn add_to(&self, record: rpc::AssetRecord) -> rpc::AssetRecord {
        let Some(lifecycle) = self.0.get(&record.asset) else { return record };
        let cycles = [record.cycle.as_deref().zip(lifecycle.closed), Some(("open", lifecycle.open))];
        let totals = |(stage, Cycle { orders, cash, units }): (&str, Cycle)| rpc::CycleTotals {
            cycle: stage.to_owned(),
            orders,
            cash_amount: cash.0,
            units: units.0,
        };
        rpc::AssetRecord { cycles: cycles.into_iter().flatten().map(totals).collect(), ..record }
    }
}
