//! The time that reads get of one turn, and the gateways' parts in it.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    time::Duration,
};

use keelhaul_clearing::BrokerId;
use keelhaul_protocol::{
    Io, NodeId, Time,
    results::{ReadResult, ResultMessage, Standing},
};

use super::{Held, SLICE_TIME, SLICES_PER_DRAIN, answers::Means, on_workers::OnWorkers};
use crate::pipeline::Pipeline;

/// Brokers' reads that try rules wait while their gateway is this far ahead of its time, so that they never use it up.
const GATEWAY_RULES_BURST: Duration = Duration::from_millis(125);
/// Beyond so many held answers, the next are dropped, and asked for again.
const HELD_MAX: usize = 32_768;

/// What one gateway has asked for, in whosever name.
#[derive(Default)]
pub(super) struct GatewayLoad {
    pub pending_size: usize,
    /// Each reader's part of that, and the same in order of size.
    pub parts: BTreeMap<BrokerId, usize>,
    pub by_size: BTreeSet<(usize, BrokerId)>,
    pub paid_up_at: Time,
}

impl GatewayLoad {
    pub fn part(&self, reader: BrokerId) -> usize {
        self.parts.get(&reader).copied().unwrap_or(0)
    }

    pub fn set_part(&mut self, reader: BrokerId, size: usize) {
        let before = self.parts.remove(&reader).unwrap_or(0);
        self.by_size.remove(&(before, reader));
        self.pending_size = self.pending_size + size - before;
        if size > 0 {
            self.parts.insert(reader, size);
            self.by_size.insert((size, reader));
        }
    }
}

/// The time of one turn that the venue gets, or all brokers together.
pub(super) struct Slice<'a> {
    pub pipeline: &'a Pipeline,
    pub gateways: &'a mut BTreeMap<NodeId, GatewayLoad>,
    pub means: &'a mut Means,
    pub on_workers: &'a mut OnWorkers,
    /// What reads of the whole state must wait for, if they must.
    pub drain_at: Option<Time>,
    pub has_drained: bool,
    pub held: &'a mut VecDeque<Held>,
    pub io: &'a mut dyn Io,
    pub now: Time,
    pub time_left: Duration,
}

impl Slice<'_> {
    /// Makes the book whole, so that no single reader is timed while the workers finish their writes.
    pub fn drain(&mut self) {
        if self.pipeline.book.is_split() && !std::mem::replace(&mut self.has_drained, true) {
            self.pipeline.book.whole();
            self.time_left += SLICE_TIME * (SLICES_PER_DRAIN - 1);
        }
    }

    pub fn load(&mut self, gateway: NodeId) -> &mut GatewayLoad {
        self.gateways.get_mut(&gateway).expect("it was noted when it asked")
    }

    pub fn has_time_for_rules(&mut self, broker: BrokerId, gateway: NodeId) -> bool {
        broker == BrokerId::VENUE || self.now + GATEWAY_RULES_BURST >= self.load(gateway).paid_up_at
    }

    /// Frees a read's room, and sends its answer if it has one.
    pub fn end(
        &mut self,
        broker: BrokerId,
        (gateway, id): (NodeId, u64),
        size: usize,
        found: Option<ReadResult>,
    ) {
        let load = self.load(gateway);
        load.set_part(broker, load.part(broker) - size);
        let admitted = || self.pipeline.registry().position().index;
        match found {
            Some(found) if shows_numbering(&found) && self.pipeline.finished() < admitted() => {
                let held = Held { through: admitted(), asker: (gateway, id), found };
                self.held.extend((self.held.len() < HELD_MAX).then_some(held));
            }
            Some(found) => self
                .io
                .send(gateway, ResultMessage::ReadResult { id, seq: self.pipeline.shown(), found }.into()),
            None => {}
        }
    }
}

/// Whether an answer may say that some request has its numbers. That one has none is true, as far as anybody has been told.
fn shows_numbering(found: &ReadResult) -> bool {
    match found {
        ReadResult::Stream(standing) => *standing != Standing::Known { next: 1.into(), is_in_doubt: false },
        ReadResult::Precedent(precedent, _) => precedent.is_some(),
        _ => false,
    }
}
