//! Sending gateways the results of their bundles, and keeping them in case they are lost.

use std::collections::{BTreeMap, VecDeque};

use keelhaul_protocol::{
    Io, NodeId,
    log::Channel,
    results::{BundleResult, ResultMessage},
};

/// Results are kept for a gateway that asks again, up to about this many bytes a gateway.
const KEPT_BYTES: usize = 8 << 20;

#[derive(Default)]
struct Outbox {
    results: VecDeque<BundleResult>,
    bytes: usize,
    unsent: usize,
}

#[derive(Default)]
pub(crate) struct GatewayService {
    outboxes: BTreeMap<NodeId, Outbox>,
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

    /// Sends what is ready. The results of one turn share a message, so messages grow with the load.
    pub fn serve(&mut self, io: &mut dyn Io) {
        for (&gateway, outbox) in self.outboxes.iter_mut().filter(|(_, outbox)| outbox.unsent > 0) {
            let results = outbox.results.range(outbox.results.len() - outbox.unsent..).cloned().collect();
            io.send(gateway, ResultMessage::Results(results).into());
            outbox.unsent = 0;
        }
    }
}
