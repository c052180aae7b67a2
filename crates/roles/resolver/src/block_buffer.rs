//! Finished blocks, kept until the archives have made them durable, and handed to archives and the other resolver.

use std::{
    collections::{BTreeMap, VecDeque},
    sync::Arc,
    time::Duration,
};

use keelhaul_protocol::{
    Io, NodeId, Role, Time,
    archive::{ArchiveMessage, ArchiveStatus, Block, EncodedBlock},
    epochs::Epoch,
    log::{LogIndex, Request},
    timing::log_limited,
};

/// With this much that is not durable on any archive, the resolver stops executing, and gateways soon begin to refuse.
pub(crate) const FULL_BYTES: usize = 256 << 20;
/// About 15 ms of blocks at the highest rate.
const REPLY_BYTES_MAX: usize = 3 << 20;
/// Sending a full reply and storing it take longer than that, so an archive may have this many on their way.
const REPLIES_IN_FLIGHT_MAX: usize = 4;
/// Readers are in no hurry, and fewer messages leave more time for executing.
const REPLY_GAP: Duration = Duration::from_millis(20);
/// About what a block and a request take in memory, besides their packed contents.
const BLOCK_OVERHEAD_BYTES: usize = 400;
const REQUEST_OVERHEAD_BYTES: usize = 128;

#[derive(Default)]
struct BlockReader {
    /// The last block that it was sent, or that it said it has.
    sent: LogIndex,
    /// The last block of each reply that it has not yet acknowledged.
    in_flight: VecDeque<LogIndex>,
    /// Whether it was told that the blocks are gone, and has not asked since.
    is_turned_away: bool,
    not_before: Time,
}

#[derive(Default)]
pub(crate) struct BlockBuffer {
    full_bytes: usize,
    /// The blocks after this one are here.
    after: LogIndex,
    /// Each has the size of all that were pushed before it.
    blocks: VecDeque<(Arc<EncodedBlock>, usize)>,
    pushed_bytes: usize,
    readers: BTreeMap<NodeId, BlockReader>,
}

/// About how much memory a block takes once it is decoded, as it is if one of its requests is repeated.
pub(crate) fn size_of_block(block: &Block) -> usize {
    let size = |request: &Request| REQUEST_OVERHEAD_BYTES + request.transaction_bytes();
    let results = block.outcomes.bytes().len() + block.writes.bytes().len() + block.brokers.bytes().len();
    BLOCK_OVERHEAD_BYTES + results + block.command.requests().iter().map(size).sum::<usize>()
}

impl BlockBuffer {
    pub fn new(after: LogIndex, full_bytes: usize) -> Self {
        Self { after, full_bytes, ..Self::default() }
    }

    pub fn after(&self) -> LogIndex {
        self.after
    }

    /// The last block that it was given.
    pub fn end(&self) -> LogIndex {
        LogIndex(self.after.0 + self.blocks.len() as u64)
    }

    pub fn bytes(&self) -> usize {
        self.blocks.front().map_or(0, |&(_, before)| self.pushed_bytes - before)
    }

    pub fn is_full(&self) -> bool {
        self.bytes() > self.full_bytes
    }

    #[cfg(test)]
    pub fn push(&mut self, block: Block) {
        self.push_sized(size_of_block(&block), Arc::new(block.into()));
    }

    pub fn push_sized(&mut self, bytes: usize, block: Arc<EncodedBlock>) {
        self.blocks.push_back((block, self.pushed_bytes));
        self.pushed_bytes += bytes;
        if self.is_full() {
            log_limited!(
                warn,
                bytes = self.bytes(),
                "no archive has the latest blocks safe: executing no more"
            );
        }
    }

    /// Removes the blocks that are durable on all archives that can be heard, or on one if room is short.
    /// It is not worth stopping the venue to keep blocks that an archive has spooled, or the other resolver is making again.
    /// The log still has their entries.
    ///
    /// While there is room, it also keeps what a working backup lacks. If all archives lose their disks, what they then spool
    /// and back up must join the backup's end.
    pub fn trim(
        &mut self,
        archives: impl Iterator<Item = ArchiveStatus>,
        are_made_again: bool,
        kept_bytes: usize,
    ) {
        let (safe, kept_bytes) = match (self.bytes() > self.full_bytes / 2, are_made_again) {
            (false, _) => {
                let (durable, backed_up) = archives.fold((None, None), |(durable, backed_up), it| {
                    let least = it.durable.min(durable.unwrap_or(it.durable));
                    (Some(least), it.backup.map(|end| end.position.index).max(backed_up))
                });
                (durable.min(backed_up.or(durable)), kept_bytes)
            }
            (true, false) => (archives.map(|it| it.spooled.unwrap_or(it.durable)).max(), kept_bytes),
            (true, true) => (Some(self.end()), self.full_bytes / 2),
        };
        while self.bytes() > kept_bytes
            && let Some((block, _)) = self.blocks.pop_front_if(|(block, _)| Some(block.index) <= safe)
        {
            self.after = block.index;
        }
    }

    /// Takes a request. One that goes on from a reply acknowledges it, and any other starts afresh.
    pub fn want(&mut self, reader: NodeId, after: LogIndex) {
        let reader = self.readers.entry(reader).or_default();
        match reader.in_flight.iter().position(|&end| end == after) {
            Some(place) => drop(reader.in_flight.drain(..=place)),
            None => {
                *reader = BlockReader { sent: after, not_before: reader.not_before, ..BlockReader::default() }
            }
        }
    }

    /// Serves the readers whose turn has come, and says when the next one's will.
    pub fn serve(&mut self, epoch: Epoch, io: &mut dyn Io) -> Time {
        let (now, end) = (io.now(), self.end());
        let mut next = Time::MAX;
        for (&node, reader) in &mut self.readers {
            // The other resolver asks only when it has room, so it gets nothing unasked.
            let window = if node.role == Role::Archive { REPLIES_IN_FLIGHT_MAX } else { 1 };
            if reader.sent >= end || reader.in_flight.len() >= window || reader.is_turned_away {
                continue;
            }
            let is_asking = reader.in_flight.is_empty();
            if now < reader.not_before {
                next = if is_asking { next.min(reader.not_before) } else { next };
                continue;
            }
            let start =
                reader.sent.0.checked_sub(self.after.0).map_or(self.blocks.len(), |start| start as usize);
            let limit =
                self.blocks.get(start).map_or(self.pushed_bytes, |&(_, before)| before) + REPLY_BYTES_MAX;
            let count = self.blocks.partition_point(|&(_, before)| before < limit) - start;
            let is_full = self.pushed_bytes >= limit;
            // Only full replies are sent ahead of a request.
            if !is_asking && !is_full {
                continue;
            }
            let blocks = self.blocks.range(start..start + count).map(|(block, _)| EncodedBlock::clone(block));
            io.send(node, ArchiveMessage::Blocks(blocks.collect(), epoch).into());
            reader.sent.0 += count as u64;
            reader.is_turned_away = count == 0;
            if reader.is_turned_away && node.role == Role::Archive {
                io.send(node, ArchiveMessage::BlocksBegin { after: self.after }.into());
            }
            reader.in_flight.extend((count > 0).then_some(reader.sent));
            reader.not_before = if is_full { now } else { now + REPLY_GAP };
            if is_full {
                next = now;
            }
        }
        next
    }
}

#[cfg(test)]
mod tests {
    use keelhaul_clearing::Packed;
    use keelhaul_protocol::Message;

    use keelhaul_protocol::log::Command;

    use super::*;

    /// The first and last block of each reply.
    #[derive(Default)]
    struct Replies(Vec<(u64, u64)>, Time);

    impl Io for Replies {
        fn now(&self) -> Time {
            self.1
        }

        fn send(&mut self, _: NodeId, message: Message) {
            let Message::Archive(ArchiveMessage::Blocks(blocks, _)) = message else { panic!("{message:?}") };
            self.0.push((blocks[0].index.0, blocks[blocks.len() - 1].index.0));
        }

        fn random(&mut self) -> u64 {
            0
        }
    }

    fn block(index: u64, size_bytes: usize) -> Block {
        let (link, outcomes, particulars, runs, brokers) = Default::default();
        let writes = Packed::from_parts(0, vec![0; size_bytes].into());
        Block {
            index: LogIndex(index),
            link,
            command: Command::Seal,
            outcomes,
            particulars,
            writes,
            runs,
            brokers,
        }
    }

    #[test]
    fn blocks_that_the_other_resolver_makes_again_do_not_fill_it() {
        for are_made_again in [false, true] {
            let mut buffer = BlockBuffer::new(LogIndex(9), FULL_BYTES);
            (10..20).for_each(|index| buffer.push(block(index, FULL_BYTES / 8)));
            buffer.trim([ArchiveStatus::default()].into_iter(), are_made_again, 0);
            assert_eq!(buffer.is_full(), !are_made_again);
        }
    }

    #[test]
    fn blocks_that_are_only_spooled_are_kept_until_room_is_short() {
        let mut buffer = BlockBuffer::new(LogIndex(9), 10_000);
        let afters = [10, 11, 12].map(|index| {
            buffer.push(block(index, 1_500));
            let spooling = ArchiveStatus { spooled: Some(LogIndex(11)), ..ArchiveStatus::default() };
            buffer.trim([spooling].into_iter(), false, 0);
            buffer.after().0
        });
        assert_eq!(afters, [9, 9, 11]);
    }

    #[test]
    fn an_archive_that_is_behind_has_several_full_replies_on_their_way() {
        let (mut buffer, mut io) = (BlockBuffer::new(LogIndex(0), FULL_BYTES), Replies::default());
        (1..=11).for_each(|index| buffer.push(block(index, REPLY_BYTES_MAX / 2)));
        let mut ask = |role, after| {
            buffer.want(NodeId { role, index: 0 }, LogIndex(after));
            io.1 += REPLY_GAP;
            while buffer.serve(Epoch(0), &mut io) <= io.1 {}
            std::mem::take(&mut io.0)
        };
        assert_eq!(ask(Role::Archive, 0), [(1, 2), (3, 4), (5, 6), (7, 8)]);
        assert_eq!(ask(Role::Archive, 2), [(9, 10)]);
        // The second reply was lost, so the archive asks for it again.
        assert_eq!(ask(Role::Archive, 2), [(3, 4), (5, 6), (7, 8), (9, 10)]);
        assert_eq!(ask(Role::Archive, 8), [], "a reply that is not full waits to be asked for");
        assert_eq!(ask(Role::Archive, 10), [(11, 11)]);
        assert_eq!(ask(Role::Resolver, 0), [(1, 2)]);
    }
}
