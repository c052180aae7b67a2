//! Serving gateways: results to their bundles, and reads.
//!
//! Reads are served between two transactions, from the one exact state, so they always show a prefix.

use std::collections::{BTreeMap, VecDeque};

use keelhaul_clearing::{AccountId, Seq, View};
use keelhaul_protocol::{
    Io, NodeId, Time,
    api::QUERY_BALANCES_MAX,
    log::{Channel, LogIndex},
    results::{AccountDetails, BundleResult, Holdings, Read, ReadResult, ResultMessage},
    timing,
};

use super::pipeline::Pipeline;

/// Results are kept for a gateway that asks again, up to about this many bytes a gateway.
const KEPT_BYTES: usize = 8 << 20;
const READS_WAITING_MAX: usize = 16_384;

pub(crate) struct PendingRead {
    pub gateway: NodeId,
    pub id: u64,
    pub min_seq: Seq,
    pub min_index: LogIndex,
    pub read: Read,
    pub asked_at: Time,
}

#[derive(Default)]
struct Outbox {
    results: VecDeque<BundleResult>,
    bytes: usize,
    unsent: usize,
}

#[derive(Default)]
pub(crate) struct GatewayService {
    outboxes: BTreeMap<NodeId, Outbox>,
    reads: VecDeque<PendingRead>,
    /// Waiting reads were last looked at in this state, unless one has come since.
    served_at: Option<(Seq, LogIndex)>,
}

fn size(result: &BundleResult) -> usize {
    256 + result.outcomes.bytes().len() + size_of_val(&result.dispositions[..])
}

impl GatewayService {
    /// Keeps a result, and sends it unasked if it is `is_fresh`.
    pub fn push_result(&mut self, result: BundleResult, is_fresh: bool) {
        let outbox = self.outboxes.entry(result.channel.gateway).or_default();
        outbox.bytes += size(&result);
        outbox.results.push_back(result);
        outbox.unsent = if is_fresh { outbox.unsent + 1 } else { 0 };
        while outbox.bytes > KEPT_BYTES && outbox.results.len() > outbox.unsent {
            outbox.bytes -= outbox.results.pop_front().as_ref().map_or(0, size);
        }
    }

    pub fn resend(&self, channel: Channel, from: u64, io: &mut dyn Io) {
        let kept = self.outboxes.get(&channel.gateway).into_iter().flat_map(|outbox| &outbox.results);
        let results: Vec<_> = kept.filter(|it| it.channel == channel && it.number >= from).cloned().collect();
        if !results.is_empty() {
            io.send(channel.gateway, ResultMessage::Results(results).into());
        }
    }

    pub fn push_read(&mut self, pending: PendingRead) {
        if self.reads.len() == READS_WAITING_MAX {
            self.reads.pop_front();
        }
        self.reads.push_back(pending);
        self.served_at = None;
    }

    /// Sends what is ready. The results of one turn share a message, so messages grow with the load.
    pub fn serve(&mut self, pipeline: &Pipeline, io: &mut dyn Io) {
        for (&gateway, outbox) in self.outboxes.iter_mut().filter(|(_, outbox)| outbox.unsent > 0) {
            let results = outbox.results.range(outbox.results.len() - outbox.unsent..).cloned().collect();
            io.send(gateway, ResultMessage::Results(results).into());
            outbox.unsent = 0;
        }
        self.serve_reads(pipeline, io.now(), io);
    }

    fn serve_reads(&mut self, pipeline: &Pipeline, now: Time, io: &mut dyn Io) {
        let (seq, index) = (pipeline.executed(), pipeline.finished());
        if self.served_at.replace((seq, index)) == Some((seq, index)) {
            return;
        }
        self.reads.retain(|pending| {
            let ready = pending.min_seq <= seq && pending.min_index <= index;
            if ready {
                let found = find(&pending.read, pipeline);
                io.send(pending.gateway, ResultMessage::ReadResult { id: pending.id, seq, found }.into());
            }
            !ready && now < pending.asked_at + timing::REQUEST_DEADLINE
        });
    }
}

fn find_accounts(accounts: &[AccountId], pipeline: &Pipeline) -> ReadResult {
    let (mut found, mut balance_count) = (Vec::with_capacity(accounts.len()), 0);
    for &account in accounts {
        let holdings =
            pipeline.state.holdings(account).map(|(record, balances)| Holdings { record, balances });
        balance_count += holdings.as_ref().map_or(0, |holdings| holdings.balances.len());
        if balance_count > QUERY_BALANCES_MAX {
            return ReadResult::TooLarge;
        }
        found.push(holdings);
    }
    ReadResult::Accounts(found)
}

fn find(read: &Read, pipeline: &Pipeline) -> ReadResult {
    match read {
        Read::Accounts(accounts) => find_accounts(accounts, pipeline),
        Read::Stream(stream) => ReadResult::Stream(pipeline.registry.stream_next(stream)),
        Read::CostLimits => {
            let catalog = pipeline.state.catalog();
            ReadResult::CostLimits(catalog.cost_limits_digest(), catalog.cost_limits())
        }
        Read::Keys => ReadResult::Keys(pipeline.registry.keys_version(), pipeline.registry.keys()),
        Read::Brokers(ranges) => {
            let accounts = ranges.iter().flat_map(|&(first, count)| first.range(count));
            ReadResult::Brokers(accounts.map(|id| pipeline.state.account(id).map(|it| it.broker)).collect())
        }
        &Read::Account(account) => {
            ReadResult::Account(pipeline.state.holdings(account).map(|(record, balances)| {
                let (authorities, date) =
                    (pipeline.state.authorities(account).to_vec(), pipeline.state.date());
                Box::new(AccountDetails { holdings: Holdings { record, balances }, authorities, date })
            }))
        }
        Read::Assets(assets) => {
            let record = |&asset| Some((asset, pipeline.state.asset(asset)?.clone()));
            ReadResult::Assets(assets.iter().filter_map(record).collect())
        }
        &Read::AssetsFrom { first, limit } => {
            let later = pipeline.state.catalog().assets().skip_while(|&(asset, _)| asset < first);
            ReadResult::Assets(
                later.take(limit as usize).map(|(asset, record)| (asset, record.clone())).collect(),
            )
        }
    }
}
