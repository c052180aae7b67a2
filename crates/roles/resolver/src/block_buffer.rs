//! Finished blocks, kept until the archives have them safe, and handed to archives and the other resolver.

use std::{
    collections::{BTreeMap, VecDeque},
    sync::Arc,
    time::Duration,
};

use keelhaul_protocol::{
    Io, NodeId, Time,
    archive::{ArchiveMessage, Block},
    log::{Command, LogIndex, Request},
    timing::LogLimiter,
};

/// With this much that no archive has safe, the resolver stops and gateways come to refuse.
const FULL_BYTES: usize = 256 << 20;
/// A reader has one reply on its way at a time, so this must cover some 50 ms at the highest rate.
const REPLY_BYTES_MAX: usize = 3 << 20;
/// Readers are in no hurry, and fewer messages leave more time for executing.
const REPLY_GAP: Duration = Duration::from_millis(8);
const BLOCK_OVERHEAD_BYTES: usize = 400;
const REQUEST_OVERHEAD_BYTES: usize = 128;

#[derive(Default)]
struct Reader {
    wants_after: Option<LogIndex>,
    not_before: Time,
}

pub(crate) struct BlockBuffer {
    /// The blocks after this one are here.
    after: LogIndex,
    /// They are shared with the messages that carry them, since a copy would allocate for every request.
    blocks: VecDeque<(Arc<Block>, usize)>,
    bytes: usize,
    readers: BTreeMap<NodeId, Reader>,
    log: LogLimiter,
}

impl BlockBuffer {
    pub fn new(after: LogIndex) -> Self {
        Self {
            after,
            blocks: VecDeque::new(),
            bytes: 0,
            readers: BTreeMap::new(),
            log: LogLimiter::default(),
        }
    }

    pub fn after(&self) -> LogIndex {
        self.after
    }

    pub fn bytes(&self) -> usize {
        self.bytes
    }

    pub fn is_full(&self) -> bool {
        self.bytes > FULL_BYTES
    }

    pub fn push(&mut self, block: Block, now: Time) {
        let requests = if let Command::Bundle(bundle) = &block.command { &bundle.requests[..] } else { &[] };
        let size = |request: &Request| match request {
            Request::Submit { transactions, .. } => REQUEST_OVERHEAD_BYTES + transactions.bytes().len(),
            Request::SetKey(..) | Request::Unauthorized => REQUEST_OVERHEAD_BYTES,
        };
        let results = block.outcomes.bytes().len() + block.writes.bytes().len();
        let bytes = BLOCK_OVERHEAD_BYTES + results + requests.iter().map(size).sum::<usize>();
        self.bytes += bytes;
        if self.is_full()
            && let Some(suppressed) = self.log.admit(now)
        {
            tracing::warn!(
                bytes = self.bytes,
                suppressed,
                "no archive has the latest blocks safe: executing no more"
            );
        }
        self.blocks.push_back((Arc::new(block), bytes));
    }

    /// Gives up what is safe on the archives that can be heard: on all of them, or on one if room is short.
    pub fn trim(&mut self, durable: impl Iterator<Item = LogIndex>, kept_bytes: usize) -> Vec<Arc<Block>> {
        let mut spent = Vec::new();
        let safe = if self.bytes > FULL_BYTES / 2 { durable.max() } else { durable.min() };
        while self.bytes > kept_bytes
            && let Some((block, bytes)) = self.blocks.pop_front_if(|(block, _)| Some(block.index) <= safe)
        {
            self.after = block.index;
            self.bytes -= bytes;
            spent.push(block);
        }
        spent
    }

    pub fn want(&mut self, reader: NodeId, after: LogIndex) {
        self.readers.entry(reader).or_default().wants_after = Some(after);
    }

    /// Serves the readers whose turn has come, and says when the next one's will.
    pub fn serve(&mut self, io: &mut dyn Io) -> Time {
        let (now, end) = (io.now(), LogIndex(self.after.0 + self.blocks.len() as u64));
        let mut next = Time::MAX;
        for (&node, reader) in &mut self.readers {
            let Some(after) = reader.wants_after.filter(|&after| after < end) else { continue };
            if now < reader.not_before {
                next = next.min(reader.not_before);
                continue;
            }
            let start = after.0.checked_sub(self.after.0).map_or(self.blocks.len(), |start| start as usize);
            let mut bytes = 0;
            let fitting = self.blocks.range(start..).take_while(|(_, size)| {
                bytes += size;
                bytes - size < REPLY_BYTES_MAX
            });
            io.send(node, ArchiveMessage::Blocks(fitting.map(|(block, _)| block.clone()).collect()).into());
            *reader = Reader {
                wants_after: None,
                not_before: if bytes < REPLY_BYTES_MAX { now + REPLY_GAP } else { now },
            };
        }
        next
    }
}
