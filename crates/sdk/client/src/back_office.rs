//! What a back office reads: entries with their legs, statements, and the records of accounts and assets.

use keelhaul_api_types as rpc;
use keelhaul_clearing::{AccountId, AssetId, Date, Seq};

use crate::{
    Client, Code, Failure, RequestId, Results,
    link::Rpc,
    reads::{HEDGE_DELAY, SLOW_CALL_HEDGE_DELAY, call},
};

impl Client {
    /// As [`Client::log`], with each entry's time, date, legs and reference, and its transaction as a typed message.
    pub async fn entries(&self, from: Seq, limit: u64) -> Result<rpc::LogReply, Failure> {
        call!(
            self,
            SLOW_CALL_HEDGE_DELAY,
            get_log,
            rpc::LogRequest { from: from.0, limit: Some(limit), ..Default::default() }
        )
    }

    /// The same with each transaction packed, for [`Entry::unpack`](crate::Entry::unpack), which is far quicker.
    pub async fn packed_entries(&self, from: Seq, limit: u64) -> Result<rpc::LogReply, Failure> {
        let request =
            rpc::LogRequest { from: from.0, limit: Some(limit), packed: true, ..Default::default() };
        call!(self, SLOW_CALL_HEDGE_DELAY, get_log, request)
    }

    /// The legs of each of these results, which must be this key's own.
    pub async fn legs(&self, results: &Results) -> Result<Vec<Vec<rpc::Leg>>, Failure> {
        let mut legs = Vec::with_capacity(results.len());
        while let Some(&(from, _)) = results.get(legs.len()) {
            let page = self.entries(from, (results.len() - legs.len()) as u64).await?;
            if page.entries.first().is_none_or(|entry| entry.seq != from.0) {
                return Err(Code::NotFound.because(format_args!("this broker has no transaction {from}")));
            }
            // The results of a request that was split, or sent again, need not be consecutive.
            let wanted = page.entries.into_iter().zip(&results[legs.len()..]);
            legs.extend(wanted.map_while(|(entry, (seq, _))| (entry.seq == seq.0).then_some(entry.legs)));
        }
        Ok(legs)
    }

    /// The entry that has a number in one of this broker's streams, however old it is.
    pub async fn stream_entry(&self, stream: &str, number: u64) -> Result<rpc::LogEntry, Failure> {
        call!(
            self,
            SLOW_CALL_HEDGE_DELAY,
            get_stream_entry,
            rpc::ReferenceRequest { stream: stream.to_owned(), number, owner: self.owner }
        )
    }

    /// The entries of this broker's request that had an id, however old it is.
    pub async fn request_entries(&self, id: RequestId) -> Result<Vec<rpc::LogEntry>, Failure> {
        Ok(call!(self, SLOW_CALL_HEDGE_DELAY, get_request, rpc::RequestLookup { id: id.to_string() })?
            .entries)
    }

    /// One page of the entries that have a `reference`, and on which this broker may see it. If it has a `next`, ask
    /// again with that as `from`.
    pub async fn reference_entries(
        &self,
        reference: &str,
        from: Seq,
    ) -> Result<rpc::ReferenceEntries, Failure> {
        let request = rpc::ReferenceLookup {
            reference: reference.to_owned(),
            from: Some(from.0),
            ..Default::default()
        };
        call!(self, SLOW_CALL_HEDGE_DELAY, find_reference, request)
    }

    /// One page of an account's statement. If it has a `next`, ask again with that as `from`, or if the order is `newest`
    /// as `to`.
    pub async fn statement(&self, request: rpc::StatementRequest) -> Result<rpc::Statement, Failure> {
        call!(self, SLOW_CALL_HEDGE_DELAY, get_statement, request)
    }

    /// An account's record, with its authorities and its balances.
    pub async fn account(&self, account: AccountId) -> Result<rpc::AccountRecord, Failure> {
        call!(self, HEDGE_DELAY, get_account, rpc::AccountRequest { account: account.0 })
    }

    /// An asset's terms, mark, supply and rule.
    pub async fn asset(&self, asset: AssetId) -> Result<rpc::AssetRecord, Failure> {
        call!(self, HEDGE_DELAY, get_asset, rpc::AssetRequest { asset: asset.0 })
    }

    /// For the venue: the business date, after all that was acknowledged before this call.
    pub async fn business_date(&self) -> Result<Date, Failure> {
        let seq = self.query_at(&[], None).await?.seq;
        if seq == 0 {
            return Ok(Date::default());
        }
        let entry = self.transaction(Seq(seq)).await?.entry.unwrap_or_default();
        entry.date.parse().map_err(|form| Code::Malformed.because(format_args!("an entry's date {form}")))
    }

    /// One page of the assets, from this one on.
    pub async fn assets_from(&self, AssetId(from): AssetId) -> Result<rpc::AssetsReply, Failure> {
        call!(self, SLOW_CALL_HEDGE_DELAY, list_assets, rpc::AssetsRequest { from, symbol: None })
    }

    /// Every asset, in order.
    pub async fn assets(&self) -> Result<Vec<rpc::AssetRecord>, Failure> {
        self.list_assets(None).await
    }

    /// The assets with exactly this symbol, in order.
    pub async fn assets_with_symbol(&self, symbol: &str) -> Result<Vec<rpc::AssetRecord>, Failure> {
        self.list_assets(Some(symbol)).await
    }

    async fn list_assets(&self, symbol: Option<&str>) -> Result<Vec<rpc::AssetRecord>, Failure> {
        let (mut assets, mut next) = (Vec::new(), Some(0));
        while let Some(from) = next {
            let page = call!(
                self,
                SLOW_CALL_HEDGE_DELAY,
                list_assets,
                rpc::AssetsRequest { from, symbol: symbol.map(String::from) }
            )?;
            assets.extend(page.assets);
            next = page.next;
        }
        Ok(assets)
    }
}
