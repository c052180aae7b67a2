//! The *spool*: new blocks that wait on the disk while the archive lacks those before them.
//!
//! A refill takes longer than the resolvers have memory for. So when no archive can go on from the log, each takes their
//! blocks all the same, and stores them once it has been refilled.
//!
//! A reply in the spool is only a message that is delayed, and may be lost like any other. It is not synced, a restart
//! deletes it, and it never counts as stored. So the log is not pruned beyond it, and a resolver can make it again.

use std::{
    collections::{BTreeMap, VecDeque},
    io,
};

use keelhaul_disk::{Disk, or_missing, record};
use keelhaul_protocol::{
    NodeId, Time,
    archive::Block,
    epochs::Epoch,
    log::{LogIndex, Request},
    timing::ARCHIVE_TIMEOUT,
};

use crate::records;

/// How its files' names begin. They have no dash, which would have them swept with the checkpoints.
const PREFIX: &str = "spool.";
/// Fewer transactions than this say too little of the size of others, so an estimate from them errs low.
const SAMPLE_COUNT_MIN: u64 = 1_000;

/// Consecutive blocks, which are one record.
#[derive(Clone, Copy)]
struct Reply {
    after: LogIndex,
    last: LogIndex,
    epoch: Epoch,
    file: u64,
    offset: u64,
    bytes: u64,
    transaction_count: u64,
    transaction_bytes: u64,
}

pub(crate) struct Spool {
    disk: Box<dyn Disk>,
    file_bytes: u64,
    file_count: u64,
    /// They are in order, but may have gaps.
    replies: VecDeque<Reply>,
    /// The entry after which it goes on.
    end: LogIndex,
    /// The entry after which each resolver's blocks begin, and when it said so.
    offers: BTreeMap<NodeId, (LogIndex, Time)>,
}

impl Spool {
    /// An empty one, whose files will have about so many bytes each.
    pub fn new(mut disk: Box<dyn Disk>, file_bytes: u64) -> io::Result<Self> {
        disk.list()?.iter().filter(|name| name.starts_with(PREFIX)).try_for_each(|name| disk.remove(name))?;
        let (file_count, replies, end, offers) = Default::default();
        Ok(Self { disk, file_bytes, file_count, replies, end, offers })
    }

    pub fn end(&self) -> LogIndex {
        self.end
    }

    pub fn is_empty(&self) -> bool {
        self.replies.is_empty()
    }

    pub fn bytes(&self) -> u64 {
        self.replies.iter().map(|reply| reply.bytes).sum()
    }

    /// About how large the latest `count` transactions are, or else those that it holds. Any before those are taken to be alike.
    pub fn estimate_bytes(&self, count: Option<u64>) -> Option<u64> {
        let held_count: u64 = self.replies.iter().map(|reply| reply.transaction_count).sum();
        let held_bytes: u64 = self.replies.iter().map(|reply| reply.transaction_bytes).sum();
        let (count, share) = (count.unwrap_or(held_count), |part, whole| part as f64 / whole as f64);
        let within = share(count.min(held_count), held_count);
        let before = share(count.saturating_sub(held_count), held_count.max(SAMPLE_COUNT_MIN));
        (held_count > 0).then_some((held_bytes as f64 * (within + before)) as u64)
    }

    /// Whether its first blocks leave no gap after this entry.
    pub fn continues(&self, stored: LogIndex) -> bool {
        self.replies.front().is_some_and(|first| first.after <= stored)
    }

    pub fn hear_offer(&mut self, resolver: NodeId, after: LogIndex, now: Time) {
        self.offers.insert(resolver, (after, now));
    }

    /// Goes on with the earliest blocks that are offered, unless those would follow `stored` anyway.
    pub fn skip_to_offer(&mut self, stored: LogIndex, now: Time) {
        let fresh = self.offers.values().filter(|&&(_, heard_at)| now < heard_at + ARCHIVE_TIMEOUT);
        if let Some(after) = fresh.map(|&(after, _)| after).min().filter(|&it| it > self.end.max(stored)) {
            tracing::warn!(
                after = after.0,
                stored = stored.0,
                "keeping new blocks aside until it is refilled"
            );
            self.end = after;
        }
    }

    /// Takes consecutive blocks that follow its end.
    pub fn push(&mut self, blocks: &[Block], epoch: Epoch) -> io::Result<()> {
        let (Some(first), Some(last)) = (blocks.first(), blocks.last()) else { return Ok(()) };
        assert_eq!(first.index, self.end.next(), "only an offer makes a gap");
        let behind_last = self.replies.back().map(|it| (it.file, it.offset + it.bytes));
        let (file, offset) =
            behind_last.filter(|&(_, offset)| offset < self.file_bytes).unwrap_or_else(|| {
                self.file_count += 1;
                (self.file_count, 0)
            });
        let mut bytes = Vec::new();
        record::append_with(&mut bytes, |bytes| records::encode(bytes, &blocks));
        self.disk.write(&name(file), offset, &bytes)?;
        let (after, bytes) = (std::mem::replace(&mut self.end, last.index), bytes.len() as u64);
        let (mut transaction_count, mut transaction_bytes) = (0, 0);
        for request in blocks.iter().flat_map(|block| block.command.requests()) {
            if let Request::Submit { transactions, .. } = request {
                transaction_count += transactions.len() as u64;
                transaction_bytes += transactions.bytes().len() as u64;
            }
        }
        self.replies.push_back(Reply {
            after,
            last: last.index,
            epoch,
            file,
            offset,
            bytes,
            transaction_count,
            transaction_bytes,
        });
        Ok(())
    }

    /// Gives up the next blocks after this entry, and the epoch in which they came, unless there is a gap. Damage makes one.
    pub fn pop(&mut self, stored: LogIndex) -> io::Result<Option<(Vec<Block>, Epoch)>> {
        while self.replies.front().is_some_and(|first| first.last <= stored) {
            self.forget(0)?;
        }
        let Some(&first) = self.replies.front().filter(|_| self.continues(stored)) else { return Ok(None) };
        let blocks = self.read(first, stored)?;
        self.forget(0)?;
        Ok(blocks.map(|blocks| (blocks, first.epoch)))
    }

    /// A copy of the first intact blocks that it has after an entry, even beyond a gap, and the epoch in which they came.
    pub fn peek(&mut self, after: LogIndex) -> io::Result<Option<(Vec<Block>, Epoch)>> {
        let place = self.replies.partition_point(|reply| reply.last <= after);
        while let Some(&reply) = self.replies.get(place) {
            if let Some(blocks) = self.read(reply, after)? {
                return Ok(Some((blocks, reply.epoch)));
            }
            self.forget(place)?;
        }
        Ok(None)
    }

    /// A reply's blocks after an entry, unless it is damaged.
    fn read(&mut self, reply: Reply, after: LogIndex) -> io::Result<Option<Vec<Block>>> {
        let payload =
            or_missing(record::read(self.disk.as_mut(), &name(reply.file), reply.offset).map(Result::ok))?;
        let is_that_reply =
            |blocks: &Vec<Block>| blocks.iter().map(|it| it.index.0).eq(reply.after.next().0..=reply.last.0);
        let Some(mut blocks) = payload.and_then(|it| postcard::from_bytes(&it).ok()).filter(is_that_reply)
        else {
            tracing::warn!(file = name(reply.file), "some blocks that were kept aside are damaged");
            return Ok(None);
        };
        blocks.retain(|block| block.index > after);
        Ok(Some(blocks))
    }

    /// Deletes all that it holds.
    pub fn clear(&mut self) -> io::Result<()> {
        self.end = LogIndex(0);
        (0..self.replies.len()).try_for_each(|_| self.forget(0))
    }

    fn forget(&mut self, place: usize) -> io::Result<()> {
        let dropped = self.replies.remove(place).map(|it| it.file);
        let mut neighbours = self.replies.iter().skip(place.saturating_sub(1)).take(2);
        let unused = dropped.filter(|&file| neighbours.all(|other| other.file != file));
        unused.map_or(Ok(()), |file| self.disk.remove(&name(file)))
    }

    pub fn check_invariants(&self) {
        let bounds = self.replies.iter().flat_map(|reply| [reply.after, reply.last]);
        assert!(bounds.chain([self.end]).is_sorted(), "the spool has no block twice");
    }
}

fn name(file: u64) -> String {
    format!("{PREFIX}{file}")
}
