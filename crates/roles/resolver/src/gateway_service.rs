//! Sending gateways the results of their bundles, and keeping them in case they are lost.
//!
//! A *bundle* is the requests that a gateway proposed as one entry of the log.

use std::{
    collections::{BTreeMap, VecDeque},
    time::Duration,
};

use keelhaul_protocol::{
    Io, NodeId, Time,
    log::Channel,
    results::{BundleResult, Original, ResultMessage},
};

/// Results are kept for a gateway that asks again, up to about this many bytes a gateway.
const KEPT_BYTES: usize = 8 << 20;
/// A few bytes can ask for all of those, so a gateway that is sent some again must then wait this long for each byte.
const RESEND_BYTE_TIME: Duration = Duration::from_nanos(16);

#[derive(Default)]
struct Outbox {
    /// They are boxed, since a growing queue copies all that it holds in one turn.
    results: VecDeque<Box<BundleResult>>,
    bytes: usize,
    /// How many of the newest results are yet to be sent.
    unsent: usize,
    resend_at: Time,
}

#[derive(Default)]
pub(crate) struct GatewayService {
    outboxes: BTreeMap<NodeId, Outbox>,
}

/// Roughly the memory that a result holds, with an allowance for its fixed part.
fn size(result: &BundleResult) -> usize {
    let replayed = |original: &Original| match original {
        Original::Same { outcomes, .. } => size_of::<Original>() + outcomes.bytes().len(),
        _ => size_of::<Original>(),
    };
    let originals: usize = result.originals.iter().map(replayed).sum();
    256 + result.outcomes.bytes().len()
        + size_of_val(&result.dispositions[..])
        + size_of_val(&result.reasons[..])
        + originals
}

impl GatewayService {
    /// Keeps a result. If it `is_fresh`, the next [`Self::serve`] sends it. A resolver that is catching up makes results
    /// that are not: gateways have most likely had those already, so they are sent only on request.
    pub fn push_result(&mut self, result: BundleResult, is_fresh: bool) {
        let outbox = self.outboxes.entry(result.channel.gateway).or_default();
        outbox.bytes += size(&result);
        outbox.results.push_back(Box::new(result));
        outbox.unsent = if is_fresh { outbox.unsent + 1 } else { 0 };
        while outbox.bytes > KEPT_BYTES && outbox.results.len() > outbox.unsent {
            outbox.bytes -= outbox.results.pop_front().as_deref().map_or(0, size);
        }
    }

    /// Sends again what is kept of a channel's results, from bundle number `from` on.
    pub fn resend(&mut self, channel: Channel, from: u64, io: &mut dyn Io) {
        let now = io.now();
        let Some(outbox) = self.outboxes.get_mut(&channel.gateway).filter(|it| now >= it.resend_at) else {
            return;
        };
        let kept = outbox.results.iter().map(Box::as_ref);
        let results: Vec<_> = kept.filter(|it| it.channel == channel && it.number >= from).cloned().collect();
        // Passing over a result is as much work as sending a byte or two.
        let work = outbox.results.len() * 2 + results.iter().map(size).sum::<usize>();
        outbox.resend_at = now + RESEND_BYTE_TIME * work as u32;
        if !results.is_empty() {
            io.send(channel.gateway, ResultMessage::Results(results).into());
        }
    }

    /// Sends what is ready. The results of one turn share a message, so messages grow with the load.
    pub fn serve(&mut self, io: &mut dyn Io) {
        for (&gateway, outbox) in self.outboxes.iter_mut().filter(|(_, outbox)| outbox.unsent > 0) {
            let results = outbox
                .results
                .range(outbox.results.len() - outbox.unsent..)
                .map(Box::as_ref)
                .cloned()
                .collect();
            io.send(gateway, ResultMessage::Results(results).into());
            outbox.unsent = 0;
        }
    }
}
