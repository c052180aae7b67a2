//! The bundles that gateways have sent to this sequencer, and that it has not appended.
//!
//! A leader empties its inbox at once, unless a bundle has overtaken another or the log's queue is full. A follower is
//! sent bundles only to relay, or by a gateway that takes it for the leader. It keeps them, so that if it is elected it can append them without
//! waiting for the gateways to hear of that.

use std::{collections::BTreeMap, time::Duration};

use keelhaul_protocol::{
    NodeId, Time,
    log::{Bundle, Channel, Proposal, Request},
    timing::SEQUENCER_TIMEOUT,
};

/// The most that is kept of one gateway's. It is more than a gateway has in flight at the highest rates.
const GATEWAY_BYTES_MAX: usize = 16 << 20;

/// A bundle that waits.
pub struct Waiting {
    pub bundle: Bundle,
    pub was_relayed: bool,
    arrived_at: Time,
    bytes: usize,
}

/// What has come on one gateway's current channel.
struct Queue {
    channel: Channel,
    /// Every bundle before this number is committed.
    first_uncommitted: u64,
    bundles: BTreeMap<u64, Waiting>,
    bytes: usize,
    heard_at: Time,
}

impl Queue {
    fn pop_if(&mut self, is_wanted: impl FnOnce(u64) -> bool) -> Option<Waiting> {
        let waiting = self.bundles.first_entry().filter(|first| is_wanted(*first.key()))?.remove();
        self.bytes -= waiting.bytes;
        Some(waiting)
    }

    fn drop_before(&mut self, number: u64) {
        while self.pop_if(|first| first < number).is_some() {}
    }
}

#[derive(Default)]
pub struct Inbox {
    queues: BTreeMap<NodeId, Queue>,
}

impl Inbox {
    /// Keeps the bundles that it has room for. The gateway's timeout brings the others again.
    pub fn add(&mut self, proposal: Proposal, was_relayed: bool, now: Time) {
        for bundle in proposal.bundles {
            let channel = bundle.channel;
            let empty =
                || Queue { channel, first_uncommitted: 0, bundles: BTreeMap::new(), bytes: 0, heard_at: now };
            let queue = self.queues.entry(channel.gateway).or_insert_with(empty);
            // A gateway has one channel at a time. If this is a straggler from an old one, the gateway's next
            // proposals are appended a second time, which the log's readers drop.
            if queue.channel != channel {
                *queue = empty();
            }
            queue.heard_at = now;
            queue.first_uncommitted = queue.first_uncommitted.max(proposal.first_uncommitted);
            queue.drop_before(queue.first_uncommitted);
            // The one that all others wait for always has room.
            let is_first = queue.bundles.keys().next().is_none_or(|&first| bundle.number < first);
            if (is_first || queue.bytes < GATEWAY_BYTES_MAX) && !queue.bundles.contains_key(&bundle.number) {
                let weight = |request: &Request| size_of::<Request>() + request.transaction_bytes();
                let bytes = size_of::<Waiting>() + bundle.requests.iter().map(weight).sum::<usize>();
                queue.bytes += bytes;
                queue.bundles.insert(bundle.number, Waiting { bundle, was_relayed, arrived_at: now, bytes });
            }
        }
    }

    /// Takes the bundle that came first, of those that are next in their channels. `appended` says how many of a
    /// channel's bundles this leader has dealt with. One that came after `until` must wait.
    pub fn take_next(&mut self, until: Time, appended: impl Fn(Channel) -> u64) -> Option<Waiting> {
        let ready = self.queues.values_mut().filter_map(|queue| {
            // An earlier leader may have committed the channel's first bundles.
            let next = appended(queue.channel).max(queue.first_uncommitted);
            queue.drop_before(next);
            Some((queue.bundles.get(&next)?.arrived_at, queue))
        });
        let (arrived_at, queue) = ready.min_by_key(|(arrived_at, _)| *arrived_at)?;
        queue.pop_if(|_| arrived_at <= until)
    }

    /// If a gateway's next bundle is here: its channel, and the first number that [`Self::take_next`] would not find.
    pub fn in_line(&self, gateway: NodeId, appended: impl Fn(Channel) -> u64) -> Option<(Channel, u64)> {
        let queue = self.queues.get(&gateway)?;
        let next = appended(queue.channel).max(queue.first_uncommitted);
        let last = (next..u64::MAX).take_while(|number| queue.bundles.contains_key(number)).last()?;
        Some((queue.channel, last + 1))
    }

    /// Forgets the gateways that have stopped sending. Most likely the leader has committed their bundles after all, and
    /// if not, they send them again to whoever is elected. A leader that holds bundles back itself adds some `grace`.
    pub fn expire(&mut self, now: Time, grace: Duration) {
        self.queues.retain(|_, queue| now < queue.heard_at + SEQUENCER_TIMEOUT + grace);
    }

    pub fn check_invariants(&self) {
        for queue in self.queues.values() {
            assert_eq!(queue.bytes, queue.bundles.values().map(|waiting| waiting.bytes).sum::<usize>());
            assert!(queue.bundles.values().all(|waiting| waiting.bundle.channel == queue.channel));
        }
    }
}
